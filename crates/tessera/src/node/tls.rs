//! The certificate that clients see, which can be renewed without a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tessera_runtime::ErrorKind;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::drop_privileges::at_named_path;
use crate::exit::failure;
use crate::settings::Network;

#[derive(Clone)]
pub(super) struct Tls {
    certificate: PathBuf,
    key: PathBuf,
    current: watch::Sender<TlsAcceptor>,
}

impl Tls {
    /// Loads the certificate, if one is set.
    pub(super) fn configured(network: &Network) -> Result<Option<Self>> {
        Self::of(&network.tls_certificate, &network.tls_key)
    }

    pub(super) fn of(certificate: &Option<PathBuf>, key: &Option<PathBuf>) -> Result<Option<Self>> {
        let (certificate, key) = match (certificate, key) {
            (None, None) => return Ok(None),
            (Some(certificate), Some(key)) => (certificate.clone(), key.clone()),
            _ => return Err(failure(ErrorKind::Invalid, "set both tls_certificate and tls_key")),
        };
        let first = load(&certificate, &key);
        let first = first.map_err(|error| failure(ErrorKind::Invalid, format!("{error:#}")))?;
        Ok(Some(Self { certificate, key, current: watch::Sender::new(first) }))
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.current.borrow().clone()
    }
}

/// Loads the certificate again on every SIGHUP. A node that has none must take the signal too, which
/// would otherwise kill it.
pub(super) fn reload_on_hangups(tls: Option<Tls>) -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let Some(Tls { certificate, key, current }) = &tls else {
                tracing::info!("there is no certificate to reload; other settings need a restart");
                continue;
            };
            match load(certificate, key).map(|acceptor| current.send_replace(acceptor)) {
                Ok(_) => tracing::info!("reloaded the certificate"),
                Err(error) => tracing::error!("keeping the old certificate: {error:#}"),
            }
        }
    });
    Ok(())
}

fn load(certificate: &Path, key: &Path) -> Result<TlsAcceptor> {
    let unreadable = |path: &Path| format!("cannot read PEM from {}", path.display());
    let chain = at_named_path(certificate, || CertificateDer::pem_file_iter(certificate))
        .and_then(Iterator::collect)
        .with_context(|| unreadable(certificate))?;
    let key = at_named_path(key, || PrivateKeyDer::from_pem_file(key))
        .with_context(|| unreadable(key))?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the certificate and its key cannot be used together")?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

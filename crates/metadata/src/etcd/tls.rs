//! The files with which a node reaches etcd over TLS.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::member::misconfigured;
use crate::Result;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// The PEM files with which to reach etcd over TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub ca: PathBuf,
    /// Our own certificate, if the members ask for one.
    pub certificate: Option<PathBuf>,
    /// The private key of `certificate`.
    pub key: Option<PathBuf>,
}

/// What those files held when they were read.
#[derive(Clone, PartialEq)]
pub(super) struct Pems {
    ca: Vec<u8>,
    identity: Option<(Vec<u8>, Vec<u8>)>,
}

impl EtcdTls {
    pub(super) fn read(&self) -> Result<Pems> {
        let read =
            |path: &Path| std::fs::read(path).map_err(|error| misconfigured(path.display(), error));
        let identity = match (&self.certificate, &self.key) {
            (Some(certificate), Some(key)) => Some((read(certificate)?, read(key)?)),
            (None, None) => None,
            _ => {
                return Err(misconfigured(
                    "tls",
                    "give both a certificate and its key, or neither",
                ));
            }
        };
        Ok(Pems { ca: read(&self.ca)?, identity })
    }

    /// Both ends of a connection between two guards, from the files as they are now. Each demands a certificate.
    pub fn between_guards(&self) -> Result<(TlsConnector, TlsAcceptor)> {
        let pems = self.read()?;
        let both = || Ok((Arc::new(pems.client()?).into(), Arc::new(pems.server()?).into()));
        both().map_err(|error: BoxError| misconfigured("tls", error))
    }
}

impl Pems {
    pub(super) fn connector(&self) -> Result<TlsConnector, BoxError> {
        let mut config = self.client()?;
        config.alpn_protocols.push(b"h2".into());
        Ok(Arc::new(config).into())
    }

    fn client(&self) -> Result<ClientConfig, BoxError> {
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.roots()?);
        Ok(match &self.identity {
            Some((certificate, key)) => config.with_client_auth_cert(
                certificates(certificate)?,
                PrivateKeyDer::from_pem_slice(key)?,
            )?,
            None => config.with_no_client_auth(),
        })
    }

    fn server(&self) -> Result<ServerConfig, BoxError> {
        let (certificate, key) = self.identity.as_ref().ok_or("a member needs a certificate")?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let clients =
            WebPkiClientVerifier::builder_with_provider(self.roots()?.into(), provider.clone());
        Ok(ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients.build()?)
            .with_single_cert(certificates(certificate)?, PrivateKeyDer::from_pem_slice(key)?)?)
    }

    fn roots(&self) -> Result<RootCertStore, BoxError> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(&self.ca)?);
        Ok(roots)
    }
}

fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, BoxError> {
    Ok(CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?)
}

//! `tessera etcd`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::json;
use tessera_admin::Error as AdminError;
use tessera_etcd_guard::{Disk, Error as GuardError, Guard, Peer};
use tessera_metadata::{Candidate, EtcdEngine, EtcdTls};
use tessera_runtime::ErrorKind;

use super::backup::StoreSettings;
use crate::drop_privileges::become_owner_of;
use crate::exit::failure;
use crate::node::{Engines, StopSignals, raise_file_limit, start_logging};
use crate::output::Output;
use crate::settings::{Logging, PlainText};

const EXAMPLES: &str = "\
Examples:
  tessera etcd create --data /var/lib/tessera-etcd
  tessera etcd run --data /var/lib/tessera-etcd --group g0 --name a \\
      --tls-ca ca.pem --tls-certificate member.pem --tls-key member.key \\
      --member a=https://10.0.0.1:2379,https://10.0.0.1:2380 \\
      --member b=https://10.0.0.2:2379,https://10.0.0.2:2380 \\
      --member c=https://10.0.0.3:2379,https://10.0.0.3:2380";

/// Run etcd members so that an old or empty disk loses nothing, and add or retire groups
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Let the next `run` found a new group. Do this once for each of its three members
    ///
    /// The group is founded once all three guards run.
    #[command(after_help = EXAMPLES)]
    Create(Data),
    /// Wait until it is safe to start the member, and run it. Never start etcd any other way
    ///
    /// A member whose disk is empty, damaged or out of date is replaced. After all three have
    /// stopped, the group waits for all three guards.
    #[command(after_help = EXAMPLES)]
    Run(Box<Run>),
    /// Let a waiting member start without the others, on your word that its disk has lost nothing
    ///
    /// This is for a group in which one member is gone for good while another is stopped. If the
    /// disk was in fact rolled back, acknowledged writes may be lost. Run it on the guard's machine,
    /// or in its container. Your word holds for one start, and ends with a reboot. A member that has
    /// just refused a damaged database then takes it.
    #[command(after_help = "Examples:\n  tessera etcd vouch --data /var/lib/tessera-etcd")]
    Vouch(Data),
    /// Go on with a group that came back from old disks, and give up the writes that it has lost
    ///
    /// If the right disks still exist, put them back instead: the group then resumes by itself.
    /// Otherwise stop every node, run this, and then run `tessera backup take-over`. Until that
    /// second step, a node that starts will stop the group again.
    #[command(
        after_help = "Examples:\n  tessera etcd accept-loss --group 2 --config /etc/tessera.toml"
    )]
    AcceptLoss {
        /// The group's place in the configuration, counted from 1, as the error names it
        #[arg(long, value_name = "NUMBER")]
        group: usize,
        #[command(flatten)]
        store: StoreSettings,
    },
    #[command(flatten)]
    Groups(super::etcd_groups::Verb),
}

#[derive(clap::Args)]
struct Data {
    /// The member's folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

#[derive(clap::Args)]
struct Run {
    #[command(flatten)]
    data: Data,
    /// The group's name, which no other group shares
    #[arg(long)]
    group: String,
    /// This member's name
    #[arg(long)]
    name: String,
    /// Each of the three members, this one included
    #[arg(long = "member", value_name = "NAME=CLIENT_URL,PEER_URL", required = true)]
    members: Vec<Peer>,
    /// The etcd program
    #[arg(long, value_name = "FILE", default_value = "etcd")]
    etcd: PathBuf,
    /// The authority whose certificates clients and peers must show
    #[arg(long, value_name = "FILE", requires_all = ["tls_certificate", "tls_key"])]
    tls_ca: Option<PathBuf>,
    /// This member's certificate, good for both serving and connecting
    #[arg(long, value_name = "FILE", requires = "tls_ca")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_ca")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    exposure: PlainText,
    /// A file to get etcd's process id, once the member votes and answers
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    /// More flags for etcd
    #[arg(last = true)]
    flags: Vec<String>,
    #[command(flatten)]
    logging: Logging,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let failed = |error: GuardError| failure(error.kind(), error);
    match args.verb {
        Verb::Create(Data { data }) => {
            open_disk(&data)?.mark_new().map_err(failed)?;
            output.result(&json!({ "new": data }), "The next `tessera etcd run` founds the group.");
        }
        Verb::Vouch(Data { data }) => {
            open_disk(&data)?.vouch().map_err(failed)?;
            output.result(
                &json!({ "vouched_for": data }),
                "The member will start on this disk, once.",
            );
        }
        Verb::AcceptLoss { group, store } => {
            let engines = Engines::configured(&store.settings)?;
            let no_etcd = || failure(ErrorKind::Invalid, "give --config, with an [etcd] section");
            let accepted =
                EtcdEngine::accept_loss(engines.etcd().ok_or_else(no_etcd)?, group).await;
            accepted.map_err(|error| failure(error.kind(), error))?;
            note_loss(&engines).await?;
            let text =
                "The group answers again. Run `tessera backup take-over` before any node starts.";
            output.result(&json!({ "accepted": group }), text);
        }
        Verb::Groups(verb) => super::etcd_groups::run(verb, output).await?,
        Verb::Run(run) => {
            let Run { data, group, name, members, etcd, pid_file, flags, logging, .. } = *run;
            start_logging(&logging)?;
            run.exposure.check(members.iter().flat_map(Peer::urls))?;
            raise_file_limit();
            let (certificate, key) = (run.tls_certificate, run.tls_key);
            let tls = run.tls_ca.map(|ca| EtcdTls { ca, certificate, key });
            let guard = Guard {
                group,
                members,
                name,
                disk: open_disk(&data.data)?,
                etcd,
                flags,
                tls,
                allows_plain_text: run.exposure.plain_text,
                pid_file,
            };
            guard.run(StopSignals::new()?.next()).await.map_err(failed)?;
        }
    }
    Ok(())
}

fn open_disk(data: &Path) -> Result<Disk> {
    become_owner_of(data).map(|()| Disk(data.into()))
}

/// A store that cannot be opened cannot be taken over either. Most likely another of its groups has
/// gone back too, and the loss is noted when that one's is accepted.
async fn note_loss(engines: &Engines) -> Result<(), AdminError> {
    let noted = async {
        let store = Candidate::existing(engines.metadata_engine().await?).await?;
        Ok(store.metadata.note_loss().await?)
    };
    match noted.await {
        Err(error @ AdminError { kind: ErrorKind::Retry, .. }) => Err(error),
        _ => Ok(()),
    }
}

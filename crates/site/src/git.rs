//! Which refs a push that is passed on asks to move, and which of them it has moved. Its pack is never looked at.

use tessera_catalog::RefName;
use tessera_git::{Commands, Update};
use tessera_hub_takeover::RefMove;

/// The moves that a push asks for.
pub(crate) fn asked(push: &Commands) -> Vec<RefMove> {
    moves(push.updates.iter())
}

/// Those that the hub's reply says it has made. `None` if it does not speak of them all.
pub(crate) fn made(push: &Commands, reply: &[u8]) -> Option<Vec<RefMove>> {
    Some(moves(push.made(reply)?.into_iter()))
}

fn moves<'a>(updates: impl Iterator<Item = &'a Update>) -> Vec<RefMove> {
    let moves = updates.filter(|it| it.old != it.new).map(|Update { name, old, new }| RefMove {
        name: RefName::in_git(name),
        old: old.map(Into::into),
        new: new.map(Into::into),
    });
    moves.collect()
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use futures::stream;
    use tessera_catalog::CommitId;
    use tessera_gateway::PushStart;
    use tessera_git::wire::NO_ID;
    use tessera_http::Incoming;

    use super::*;
    use crate::Result;

    fn lines(texts: &[&str]) -> String {
        String::from_iter(texts.iter().map(|it| format!("{:04x}{it}", it.len() + 4))) + "0000"
    }

    /// The bytes arrive one at a time.
    async fn read(text: &str) -> Result<PushStart> {
        let bytes = Vec::from_iter(text.bytes().map(|it| Ok::<_, std::io::Error>(vec![it])));
        PushStart::read(&mut Incoming::new(Body::from_stream(stream::iter(bytes)))).await
    }

    #[tokio::test]
    async fn only_the_moves_that_the_hub_reports_are_taken_as_made() {
        let (old, new) = (CommitId::random(), CommitId::random());
        let commands = lines(&[
            &format!("shallow {old}"),
            &format!("{old} {new} refs/heads/main\0 report-status side-band-64k"),
            &format!("{old} {NO_ID} refs/tags/v1\n"),
            &format!("{NO_ID} {new} refs/heads/refused"),
        ]);
        let push = read(&format!("{commands}PACK")).await.unwrap();
        assert_eq!(push.start, commands);
        let report =
            ["unpack ok", "ok refs/heads/main\n", "ok refs/tags/v1", "ng refs/heads/refused no"];
        let banded = |report: String| {
            let (first, second) = report.split_at(20);
            lines(&[&format!("\x01{first}"), "\x02a hook speaks", &format!("\x01{second}")])
        };
        let expected = vec![
            RefMove { name: RefName::main(), old: Some(old), new: Some(new) },
            RefMove { name: RefName::Tag("v1".into()), old: Some(old), new: None },
        ];
        assert_eq!(made(&push.commands, banded(lines(&report)).as_bytes()), Some(expected));
        assert_eq!(made(&push.commands, banded(lines(&report[..3])).as_bytes()), None);
        assert_eq!(made(&push.commands, b"<html>"), None);
    }

    #[tokio::test]
    async fn what_is_not_a_whole_list_of_commands_is_refused() {
        let longer_ids = lines(&[&format!("{0} {0} refs/heads/main", "a".repeat(64))]);
        for text in ["", "00", "zzzz", "0002", "0009abc", &longer_ids] {
            assert!(read(text).await.is_err(), "{text}");
        }
        assert!(read("0000").await.unwrap().commands.updates.is_empty());
    }
}

//! The messages of tags, on either side of a switch.

use anyhow::{Result, bail};
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use lab_cluster::Lie;
use lab_driver::Repository;
use lab_scenarios::overtake;
use reqwest::Method;
use serde_json::{Value, json};

use crate::world::{Setup, World, status};

#[tokio::test]
async fn a_tag_keeps_its_message_until_it_is_deleted() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let send = async |method, route: &str, body: Value| {
        let request = model.client().request(method, &model.api(route)).json(&body);
        anyhow::Ok(request.send().await?.error_for_status()?)
    };
    let message_of = async |tag: &str| {
        let refs = send(Method::GET, "refs?include_messages=1", Value::Null).await?;
        let refs: Value = refs.json().await?;
        let listed = refs["tags"].as_array().into_iter().flatten().find(|it| it["name"] == tag);
        anyhow::Ok(listed.expect("the tag is listed")["message"].clone())
    };
    for side in ["before", "after"] {
        let remade = format!("{side}-remade");
        for tag in [side, &remade] {
            send(Method::POST, "tag/main", json!({ "tag": tag, "message": "Words" })).await?;
            assert_eq!(message_of(tag).await?, "Words");
        }
        send(Method::DELETE, &format!("tag/{remade}"), Value::Null).await?;
        send(Method::POST, "tag/main", json!({ "tag": remade })).await?;
        if side == "before" {
            world.switch_all().await?;
        }
        assert_eq!(message_of(side).await?, "Words");
        assert_eq!(message_of(&remade).await?, Value::Null);
    }
    Ok(())
}

/// Makes the tag `v1` with these words, or deletes it.
async fn change(model: &Repository, words: Option<&str>) -> lab_driver::Result<()> {
    let Some(words) = words else { return model.delete_tag("v1").await };
    let tag = json!({ "tag": "v1", "message": words });
    model.client().post(&model.api("tag/main"), &tag).await.map(drop)
}

/// Holds a `late` write at a gate until other writes have outwaited it. Returns the tag's message.
async fn outwait(
    before: &[Option<&str>],
    (gate, late): (&str, Option<&str>),
    meanwhile: &[Option<&str>],
) -> Result<Option<String>> {
    let world = World::start().await?;
    let (model, other) = (world.old_model("ada/model").await?, world.another_gateway().await?);
    let make_all = async |writes: &[Option<&str>]| {
        for words in writes {
            change(&model.at(&other.url), *words).await?;
        }
        Ok(())
    };
    make_all(before).await?;
    let gate = world.gateway.gates.close(gate)?;
    let (answer, ()) = overtake(gate, change(&model, late), make_all(meanwhile)).await?;
    assert_eq!(status(answer), 503, "{late:?} was overtaken by {meanwhile:?}");
    message(&model).await
}

#[tokio::test]
async fn a_write_that_was_outwaited_is_not_acknowledged_and_leaves_the_words_of_the_tag_that_stands()
-> Result<()> {
    let (old, new, no_words, deletion) = (Some("Old"), Some("New"), Some(""), None);
    let (late_answer, late_request) = ("write-after-forward", "write-before-forward");
    let cases: [(&[_], _, &[_], _); 5] = [
        (&[old], (late_answer, deletion), &[new], new),
        (&[], (late_answer, old), &[deletion, new], new),
        (&[], (late_answer, old), &[deletion, no_words], None),
        (&[], (late_request, new), &[old, deletion], new),
        (&[old], (late_request, new), &[deletion, old, deletion], new),
    ];
    let runs = cases.map(async |(before, late, meanwhile, expected)| {
        assert_eq!(outwait(before, late, meanwhile).await?.as_deref(), expected, "{late:?}");
        Ok(())
    });
    try_join_all(runs).await.map(drop)
}

#[tokio::test]
async fn a_tag_whose_answer_is_lost_has_its_message_and_a_refused_one_leaves_none() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
    let is_tag = |_: &_, path: &str| path.contains("/tag/");
    let _refusal = liar.tell(Lie::refuse(is_tag, 403, "").once());
    assert_eq!(status(change(&model, Some("Refused")).await), 403);
    direct.create_tag("v1", "main").await?;
    assert_eq!(message(&model).await?, None);

    let _lost = liar.tell(Lie::disown(is_tag, 500));
    assert_eq!(status(change(&model, Some("Second")).await), 503);
    assert_eq!(message(&model).await?, None);
    direct.delete_tag("v1").await?;
    assert_eq!(status(change(&model, Some("New")).await), 503);
    assert_eq!(message(&model).await?.as_deref(), Some("New"));
    Ok(())
}

#[tokio::test]
async fn two_late_answers_do_not_give_a_new_tag_an_old_message() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let (deleter, maker) = (world.another_gateway().await?, world.another_gateway().await?);
    let remake = async {
        let late_answer = deleter.gates.close("write-after-forward")?;
        let (deleting, making) = (model.at(&deleter.url), model.at(&maker.url));
        let make = change(&making, Some("New")).err_into();
        overtake(late_answer, change(&deleting, None), make).await.map(drop)
    };
    let late_answer = world.gateway.gates.close("write-after-forward")?;
    let (answer, ()) = overtake(late_answer, change(&model, Some("Old")), remake).await?;
    assert_eq!((message(&model).await?.as_deref(), status(answer)), (Some("New"), 503));
    Ok(())
}

#[tokio::test]
async fn a_write_waits_for_an_earlier_one_to_the_same_tag_only() -> Result<()> {
    let world = World::start().await?;
    let (model, other) = (world.old_model("ada/model").await?, world.another_gateway().await?);
    let elsewhere = model.at(&other.url);
    change(&model, Some("Old")).await?;
    let late_request = world.gateway.gates.close("write-before-forward")?;
    let remake = async {
        late_request.reached().await?;
        let waiting = other.gates.close("noted-write-before-wait")?;
        elsewhere.create_tag("v2", "main").await?;
        let release = async {
            late_request.open();
            Ok(())
        };
        anyhow::Ok(overtake(waiting, change(&elsewhere, Some("New")), release).await?.0?)
    };
    tokio::try_join!(change(&model, None).err_into(), remake)?;
    assert_eq!(message(&model).await?.as_deref(), Some("New"));
    Ok(())
}

/// The message of a repository's only tag.
async fn message(model: &Repository) -> Result<Option<String>> {
    let refs = model.client().get(&model.api("refs?include_messages=1")).await?;
    assert_eq!(refs["tags"][0]["name"], "v1");
    Ok(refs["tags"][0]["message"].as_str().map(str::to_owned))
}

#[tokio::test]
async fn a_failed_deletion_lets_no_late_answer_replace_a_message() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model("ada/model").await?;
    let other = world.another_gateway().await?;
    let elsewhere = model.at(&other.url);
    change(&model, Some("")).await?;
    let failing = liar.tell(Lie::refuse(|method, _| method == Method::DELETE, 500, "Down"));
    assert!(change(&model, None).await.is_err());
    drop(failing);
    change(&model, None).await?;

    let late_answer = world.gateway.gates.close("write-after-forward")?;
    let remake = async {
        change(&elsewhere, None).await?;
        Ok(change(&elsewhere, Some("New")).await?)
    };
    assert_eq!(status(overtake(late_answer, change(&model, Some("Old")), remake).await?.0), 503);
    assert_eq!(message(&model).await?.as_deref(), Some("New"));
    Ok(())
}

#[tokio::test]
async fn racing_writes_to_a_tag_are_each_made_or_refused() -> Result<()> {
    let world = World::start().await?;
    let (model, other) = (world.old_model("ada/model").await?, world.another_gateway().await?);
    let racers = [(&world.gateway, "One"), (&other, "Two"), (&other, "")];
    for _ in 0..20 {
        let creations = racers
            .map(async |(node, words)| status(change(&model.at(&node.url), Some(words)).await));
        let mut answers = join_all(creations).await;
        let winner = answers.iter().position(|it| *it == 200).expect("one has made it");
        assert_eq!(message(&model).await?.unwrap_or_default(), racers[winner].1);
        let deletions =
            racers.map(async |(node, _)| status(change(&model.at(&node.url), None).await));
        answers.extend(join_all(deletions).await);
        answers.sort();
        assert_eq!(answers, [200, 200, 404, 404, 409, 409]);
    }
    Ok(())
}

#[tokio::test]
async fn an_answer_that_is_late_past_the_switch_gives_a_new_tag_no_message() -> Result<()> {
    for words in ["New", ""] {
        let world = World::start().await?;
        let model = world.old_model("ada/model").await?;
        let other = world.another_gateway().await?;
        change(&model, Some("")).await?;
        change(&model, None).await?;

        let late_answer = world.gateway.gates.close("write-after-forward")?;
        let remake = async {
            world.switch_all().await?;
            change(&model.at(&other.url), None).await?;
            Ok(change(&model.at(&other.url), Some(words)).await?)
        };
        assert_eq!(
            status(overtake(late_answer, change(&model, Some("Old")), remake).await?.0),
            503
        );
        assert_eq!(message(&model).await?.unwrap_or_default(), words);
    }
    Ok(())
}

#[tokio::test]
async fn a_tag_has_its_last_message_after_a_second_rename() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let rename = async |from: &str, to: &str| {
        let names = json!({ "fromRepo": from, "toRepo": to });
        world.direct(from).client().post("/api/repos/move", &names).await
    };
    let cases = [("a", "a1", "New"), ("b", "b3", "New"), ("c", "c1", ""), ("d", "d3", "")];
    for (stem, last, words) in cases {
        let (first, second) = (format!("ada/{stem}1"), format!("ada/{stem}2"));
        change(&world.old_model(&first).await?, Some("Old")).await?;
        rename(&first, &second).await?;
        change(&world.model(&second), None).await?;
        change(&world.model(&second), Some(words)).await?;
        rename(&second, &format!("ada/{last}")).await?;
    }
    for is_switched in [false, true] {
        if is_switched {
            world.switch_all().await?;
        }
        // Those without words are left to the worker, since a reader makes them inherit too.
        for (_, last, words) in cases.into_iter().filter(|it| is_switched || !it.2.is_empty()) {
            let found = message(&world.model(&format!("ada/{last}"))).await?;
            assert_eq!(found.unwrap_or_default(), words, "in {last}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_tag_keeps_its_message_through_a_rename() -> Result<()> {
    for is_switched in [false, true] {
        let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
        change(&world.old_model("ada/old").await?, Some("Words")).await?;
        let names = json!({ "fromRepo": "ada/old", "toRepo": "ada/new" });
        world.direct("ada/old").client().post("/api/repos/move", &names).await?;
        if is_switched {
            world.switch_all().await?;
        }
        let model = world.model("ada/new");
        let refs = model.client().get(&model.api("refs?include_messages=1")).await?;
        assert_eq!(refs["tags"][0]["message"], "Words");
    }
    Ok(())
}

#[tokio::test]
async fn a_rename_gives_a_new_tag_no_message_of_a_deleted_one() -> Result<()> {
    for is_deleted_directly in [true, false] {
        let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
        change(&world.old_model("ada/old").await?, Some("Words")).await?;
        let names = json!({ "fromRepo": "ada/old", "toRepo": "ada/new" });
        world.direct("ada/old").client().post("/api/repos/move", &names).await?;
        let (model, direct) = (world.model("ada/new"), world.direct("ada/new"));
        let (deleter, maker) =
            if is_deleted_directly { (&direct, &model) } else { (&model, &direct) };
        deleter.delete_tag("v1").await?;
        maker.create_tag("v1", "main").await?;
        let refs = model.client().get(&model.api("refs?include_messages=1")).await?;
        assert_eq!(
            (&refs["tags"][0]["name"], &refs["tags"][0]["message"]),
            (&json!("v1"), &Value::Null)
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_tag_does_not_wait_for_the_repository_that_has_taken_an_old_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    world.old_model("ada/old").await?.info("main").await?;
    let names = json!({ "fromRepo": "ada/old", "toRepo": "ada/new" });
    world.direct("ada/old").client().post("/api/repos/move", &names).await?;
    let model = world.model("ada/new");
    model.info("main").await?;
    world.model("ada/old").create(false).await?;
    let failing = liar.tell(Lie::refuse(|_, path| path.contains("ada/old"), 500, "Down"));
    tokio::select! {
        made = model.create_tag("v1", "main") => Ok(made?),
        _ = failing.told(5) => bail!("the tag is held"),
    }
}

#[tokio::test]
async fn a_tag_never_shows_the_words_of_a_creation_that_failed() -> Result<()> {
    for (failed, made, shown) in
        [("Failed", "Made", None), ("Failed", "", None), ("Repeated", "Repeated", Some("Repeated"))]
    {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, is_tag) =
            (world.old_model("ada/model").await?, |_: &_, path: &str| path.contains("/tag/"));
        for (lie, words) in
            [(Lie::refuse(is_tag, 500, ""), failed), (Lie::disown(is_tag, 500), made)]
        {
            let _lying = liar.tell(lie);
            assert_eq!(status(change(&model, Some(words)).await), 503);
        }
        assert_eq!(message(&model).await?.as_deref(), shown);
    }
    Ok(())
}

//! The times of the changes that a replay repeats.

use super::*;

#[tokio::test(start_paused = true)]
async fn change_that_another_client_has_missed_is_later_than_its_output() {
    for (is_renamed, has_chosen_mtime) in [(false, false), (true, false), (false, true), (true, true)] {
        let fixture @ Fixture { local, remote, .. } =
            &Fixture::start(&[("sources/source", "old"), ("sources/copy", "")]).await;
        let path = if is_renamed { "sources/temporary" } else { "sources/source" };
        local.write(path, "new").await.unwrap();
        let (inode, chosen_mtime) = (local.resolve_path(path).await.unwrap(), Timestamp::from(1_000_000_000));
        let mtime = has_chosen_mtime.then_some(TimeChange::At(chosen_mtime));
        let changes = AttributeChanges { permissions: Some(0o600), mtime, ..Default::default() };
        local.set_attributes(inode, changes).await.unwrap();
        local.rename_path(path, "sources/source").await.unwrap();
        local.write("sources/unseen", "new").await.unwrap();
        // These answers have the logged times.
        let unseen = local.metadata("sources/unseen").await.unwrap();
        local.metadata("sources/source").await.unwrap();
        local.metadata("sources").await.unwrap();
        local.remove_file("sources/copy").await.unwrap();
        fixture.fence_local().await;
        remote.metadata("sources").await.unwrap();
        remote.write("output", remote.read("sources/source").await.unwrap()).await.unwrap();
        let output_time = remote.metadata("output").await.unwrap().mtime;
        sleep(Duration::from_secs(1)).await;

        let case = format!("is_renamed={is_renamed}, has_chosen_mtime={has_chosen_mtime}");
        assert_eq!(fixture.rejoin().await, [], "{case}");
        let Attributes { mtime, ctime, .. } = remote.metadata("sources/source").await.unwrap();
        assert!(
            ctime > output_time && if has_chosen_mtime { mtime == chosen_mtime } else { mtime > output_time },
            "{case}"
        );
        assert!(remote.metadata("sources").await.unwrap().mtime > output_time, "{case}");
        // A later write stays later.
        let replayed = remote.metadata("sources/unseen").await.unwrap();
        assert!(replayed.mtime > ctime, "{case}");
        assert_eq!(Attributes { mtime: unseen.mtime, ctime: unseen.ctime, ..replayed }, unseen, "{case}");
    }
}

//! The syntax of paths.

use crate::*;

#[tokio::test(start_paused = true)]
async fn final_slash_or_dot_names_only_a_directory() {
    let (_cluster, [client]) = start_cluster().await;
    client.write("file", "contents").await.unwrap();
    let directory = client.create_dir("directory/").await.unwrap();
    for (path, errno) in [("file/", libc::ENOTDIR), ("file/.", libc::EINVAL), ("file/./", libc::EINVAL)] {
        assert_eq!(get_errno(client.remove_file(path).await), errno);
        assert_eq!(get_errno(client.rename_path(path, "new").await), errno);
        assert_eq!(get_errno(client.write(path, "").await), libc::EISDIR);
        assert_eq!(get_errno(client.read(path).await), libc::ENOTDIR);
    }
    assert_eq!(get_errno(client.rename_path("file", "new/").await), libc::ENOTDIR);
    assert_eq!(get_errno(client.remove_dir("directory/.").await), libc::EINVAL);
    assert_eq!(client.read("file").await.unwrap(), b"contents");
    client.rename_path("directory/", "new/").await.unwrap();
    assert_eq!(client.create_dir_all("new/.").await, Ok(directory));
    client.remove_dir("new/").await.unwrap();
}

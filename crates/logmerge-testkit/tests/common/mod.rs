//! Steps that several test binaries share.

use logmerge_fs::FileSystem;

/// Shows `client` that the stores are fast, so that it lets a transaction grow to the default `dirty_limit`.
pub async fn raise_drain_limit(client: &FileSystem) {
    for size_bytes in [3 << 20, 8 << 20, 0] {
        client.write("/earlier", vec![1; size_bytes]).await.unwrap();
        client.commit().await.unwrap();
    }
}

//! One client publishes a file and another reads it at once, without a commit in between.
//!
//! ```text
//! logmerge cluster up demo
//! cargo run -p logmerge-fs --example two_clients -- demo/cluster.toml
//! ```

use logmerge_fs::FileSystem;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config_path = std::env::args_os().nth(1).ok_or("usage: two_clients CLUSTER_TOML")?;
    let writer = FileSystem::connect_with_config(&config_path).await?;
    let reader = FileSystem::connect_with_config(&config_path).await?;

    writer.create_dir_all("results/sample-1").await?;
    writer.write("results/sample-1/calls.tmp", "chr1\t12345\tA\tG\n").await?;
    writer.rename_path("results/sample-1/calls.tmp", "results/sample-1/calls.tsv").await?;

    for entry in reader.read_dir("results/sample-1").await? {
        let attributes = reader.get_attributes(entry.inode).await?;
        println!("{} ({} bytes)", entry.name.display(), attributes.size_bytes);
    }
    print!("{}", String::from_utf8(reader.read("results/sample-1/calls.tsv").await?)?);

    writer.open_path("results/sample-1/calls.tsv").await?.append(b"chr2\t67890\tC\tT\n").await?;
    println!("append is durable at sequence {}", writer.commit().await?);

    writer.close().await?;
    Ok(reader.close().await?)
}

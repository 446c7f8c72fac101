//! Opens a file, and reads it after each line on standard input.

use logmerge_fs::FileSystem;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, config_path, path]: [String; 3] = Vec::from_iter(std::env::args())
        .try_into()
        .map_err(|_| "usage: open_file_holder CLUSTER_TOML PATH")?;
    let file_system = FileSystem::connect_with_config(&config_path).await?;
    let file = file_system.open_path(&path).await?;
    println!("opened");
    loop {
        let line = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await?;
        match line.transpose()?.as_deref() {
            Some("read") => println!("{:?}", file.read_at(0, 100).await),
            Some("work") => {
                file_system.write("unrelated", "data").await?;
                file_system.commit().await?;
                println!("fence_count={}", file_system.fence_count());
            }
            _ => return Ok(()),
        }
    }
}

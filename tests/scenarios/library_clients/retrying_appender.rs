//! Appends numbered lines until a line arrives on standard input, and repeats each append that fails with a retryable error.

use std::time::Duration;

use logmerge_fs::FileSystem;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, config_path, path]: [String; 3] = Vec::from_iter(std::env::args())
        .try_into()
        .map_err(|_| "usage: retrying_appender CLUSTER_TOML PATH")?;
    let file_system = FileSystem::connect_with_config(&config_path).await?;
    let file = file_system.open_path(&path).await?;
    let stop_request = tokio::task::spawn_blocking(|| std::io::stdin().lines().next());
    let mut line_number = 0;
    while !stop_request.is_finished() {
        match file.append(format!("library {line_number}\n").as_bytes()).await {
            Ok(_) => line_number += 1,
            Err(error) if error.is_retryable() => {
                println!("retry {line_number}");
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(file_system.close().await?)
}

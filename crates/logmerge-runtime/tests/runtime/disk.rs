use std::collections::BTreeSet;
use std::io::ErrorKind;

use logmerge_runtime::simulated::{DiskImage, SeededRandom, SimulatedDisk};
use logmerge_runtime::{Disk, Random, SystemDisk};

fn read_file(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut contents, 0).unwrap();
    contents
}

fn run_random_operation(disk: &dyn Disk, seed: u64) -> std::io::Result<Vec<u8>> {
    let random = SeededRandom::new(seed);
    let [name, other_name] = [(); 2].map(|()| format!("file{}", random.generate_u64() % 3));
    let offset = random.generate_u64() % 20_000;
    let mut buffer = vec![seed as u8; random.generate_u64() as usize % 9_000];
    match random.generate_u64() % 20 {
        0 => disk.remove_file(&name)?,
        1 => disk.rename_file(&name, &other_name)?,
        2..6 => drop(disk.create_file(&name)?),
        6..9 => disk.open_file(&name)?.set_length(offset)?,
        9..14 => disk.open_file(&name)?.write_all_at(&buffer, offset)?,
        14..16 if !buffer.is_empty() => disk.open_uncached_file(&name)?.read_exact_at(&mut buffer, offset)?,
        _ => disk.open_file(&name)?.read_exact_at(&mut buffer, offset)?,
    }
    Ok(buffer)
}

#[test]
fn simulated_disk_matches_system_disk() {
    let directory = tempfile::tempdir().unwrap();
    let disks: [&dyn Disk; 2] = [&SystemDisk::create(&directory).unwrap(), &SimulatedDisk::new(0)];
    for seed in 0..2000 {
        let [expected, actual] = disks.map(|disk| {
            (run_random_operation(disk, seed).map_err(|error| error.kind()), disk.list_files().unwrap())
        });
        assert!(expected == actual, "seed={seed}");
    }
}

#[test]
fn system_disk_is_exclusive_and_never_created_over_data() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::create(&directory).unwrap();
    disk.create_file("data").unwrap();
    assert_eq!(SystemDisk::open(&directory).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(disk);
    assert_eq!(SystemDisk::create(&directory).err().unwrap().kind(), ErrorKind::DirectoryNotEmpty);
    assert_eq!(SystemDisk::open(&directory).unwrap().list_files().unwrap(), ["data"]);
}

#[test]
fn power_loss_keeps_synced_sectors_and_tears_unsynced_writes() {
    let mut surviving_counts = BTreeSet::new();
    for seed in 0..50 {
        let disk = SimulatedDisk::new(seed);
        let file = disk.create_file("data").unwrap();
        file.write_all_at(&[1; 8192], 0).unwrap();
        file.sync_data().unwrap();
        file.write_all_at(&[2; 4096], 2048).unwrap();
        disk.lose_power();
        assert!(file.sync_data().is_err());

        let contents = read_file(&disk, "data");
        for (index, sector) in contents.chunks(512).enumerate() {
            assert!(sector == [1; 512] || (sector == [2; 512] && (4..12).contains(&index)), "seed={seed}");
        }
        surviving_counts.insert(contents.chunks(512).filter(|sector| sector[0] == 2).count());
    }
    assert!(surviving_counts.is_superset(&[0, 4, 8].into()), "{surviving_counts:?}");
}

#[test]
fn image_restores_the_synced_contents() {
    let disk = SimulatedDisk::new(0);
    let file = disk.create_file("data").unwrap();
    file.write_all_at(b"old", 0).unwrap();
    file.sync_data().unwrap();
    file.write_all_at(b"unsynced", 0).unwrap();
    let image = disk.take_image();
    disk.corrupt_byte("data", 0).unwrap();
    assert_eq!(read_file(&disk, "data"), b"\x8ansynced");
    disk.restore_image(&DiskImage::default());
    assert!(disk.list_files().unwrap().is_empty());
    disk.restore_image(&image);
    assert_eq!(read_file(&disk, "data"), b"old");
}

#[test]
fn injected_errors_and_capacity_fail_the_chosen_operations() {
    let disk = SimulatedDisk::new(0);
    let file = disk.create_file("data").unwrap();
    disk.inject_errors(1, 2);
    assert_eq!([(); 4].map(|()| file.write_all_at(b"x", 0).is_ok()), [true, false, false, true]);
    disk.set_capacity(Some(4096));
    file.write_all_at(&[1; 4096], 0).unwrap();
    assert_eq!(file.write_all_at(b"x", 4096).unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn sync_delay_applies_to_created_and_opened_files() {
    const SYNC_DELAY: std::time::Duration = std::time::Duration::from_millis(50);
    let directory = tempfile::tempdir().unwrap();
    let disk = SystemDisk::create(&directory).unwrap().with_sync_delay(SYNC_DELAY);
    for file in [disk.create_file("data").unwrap(), disk.open_file("data").unwrap()] {
        let start_time = std::time::Instant::now();
        file.sync_data().unwrap();
        assert!(start_time.elapsed() >= SYNC_DELAY);
    }
}

#[test]
fn sync_of_a_deleted_file_fails() {
    let directory = tempfile::tempdir().unwrap();
    let file = SystemDisk::create(&directory).unwrap().create_file("data").unwrap();
    file.sync_data().unwrap();
    directory.close().unwrap();
    assert!(file.sync_data().unwrap_err().to_string().contains("deleted"));
}

#[test]
fn write_whose_sync_failed_stays_readable_and_no_later_sync_makes_it_durable() {
    let disk = SimulatedDisk::new(0);
    let (file, contents) = (disk.create_file("data").unwrap(), [1; 1 << 17]);
    file.write_all_at(&contents, 0).unwrap();
    disk.fail_next_writeback();
    assert!(file.sync_data().is_err());
    disk.close_files();
    disk.open_file("data").unwrap().sync_data().unwrap();
    assert!(read_file(&disk, "data") == contents);
    disk.lose_power();
    assert!(read_file(&disk, "data").contains(&0));
}

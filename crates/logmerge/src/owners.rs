//! Users and groups, as this machine names them.

use anyhow::Context;
use nix::unistd::{Group, User};

pub fn parse_user(text: &str) -> anyhow::Result<u32> {
    text.parse()
        .or_else(|_| Ok(User::from_name(text)?.context("this machine knows no such user")?.uid.as_raw()))
}

pub fn parse_group(text: &str) -> anyhow::Result<u32> {
    text.parse()
        .or_else(|_| Ok(Group::from_name(text)?.context("this machine knows no such group")?.gid.as_raw()))
}

pub fn find_user_name(uid: u32) -> Option<String> {
    Some(User::from_uid(uid.into()).ok()??.name)
}

pub fn find_group_name(gid: u32) -> Option<String> {
    Some(Group::from_gid(gid.into()).ok()??.name)
}

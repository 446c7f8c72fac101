//! Node addresses, written as `HOST:PORT`.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use crate::ConfigError;

/// Splits a list at commas, semicolons and whitespace.
pub fn split_addresses(list: &str) -> impl Iterator<Item = &str> {
    list.split([',', ';']).flat_map(str::split_whitespace)
}

/// Returns the host, in one spelling for each name or IP address, and the port. Names are not resolved.
pub fn parse_address(address: &str) -> Result<(String, NonZeroU16), ConfigError> {
    let reject =
        |cause| ConfigError(format!("an address must be HOST:PORT, but {cause} (address={address:?})"));
    if split_addresses(address).count() > 1 {
        return Err(reject(
            "this is a list; give each server its own string, and each store its own [[stores]] table",
        ));
    }
    let (host, port) = address.rsplit_once(':').ok_or_else(|| reject("the port is missing"))?;
    let port = port.parse().map_err(|_| reject("the port is not a number from 1 to 65535"))?;
    if let Ok(ip_address) =
        address.parse::<SocketAddr>().map(|address| address.ip()).or(host.parse::<IpAddr>())
    {
        return Ok((ip_address.to_canonical().to_string(), port));
    }
    let name = host.strip_suffix('.').unwrap_or(host);
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    if !name.split('.').all(is_label) {
        return Err(reject("the host is not one host name or IP address"));
    }
    Ok((name.to_ascii_lowercase(), port))
}

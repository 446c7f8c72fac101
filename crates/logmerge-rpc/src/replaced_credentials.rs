//! The part of a `ROLE.pem` that describes the credentials which it replaces.
//!
//! The file ends with the certificates of the replaced authorities, newest first. It starts with one **section** for each: a line with
//! the end of its grace period, and the role's key and certificates under that authority, if they are known. The sections have no PEM
//! delimiter, so a build without them ignores them.

const CERTIFICATE_HEADER: &str = "-----BEGIN CERTIFICATE-----";
const SECTION_HEADER: &str = "Replaced credentials, accepted until Unix time ";
const PEM_DELIMITER: &str = "-----";
const SECTION_DELIMITER: &str = "#####";

#[derive(Clone, Copy)]
pub(crate) struct AuthorityText<'a> {
    /// Without its header.
    pub certificate: &'a str,
    /// Seconds since the Unix epoch. `u64::MAX` if the file states none.
    pub end_time: u64,
    /// The role's key, its certificate and the authority's. May be empty.
    role_text: &'a str,
}

impl AuthorityText<'_> {
    pub fn to_pem_text(self) -> String {
        self.role_text.replace(SECTION_DELIMITER, PEM_DELIMITER)
    }

    pub fn without_role_text(self) -> Self {
        Self { role_text: "", ..self }
    }
}

/// Returns the file's own authority, and then those that it replaces.
pub(crate) fn parse_authorities(file_text: &str) -> Vec<AuthorityText<'_>> {
    let (sections, pem_text) = file_text.split_at(file_text.find(PEM_DELIMITER).unwrap_or(0));
    let own_end =
        pem_text.match_indices(CERTIFICATE_HEADER).nth(2).map_or(pem_text.len(), |(index, _)| index);
    let parse_section = |section| {
        let (end_time, role_text) = str::split_once(section, '\n').unwrap_or_default();
        (end_time.trim().parse().unwrap_or(0), role_text)
    };
    let details = std::iter::once((u64::MAX, &pem_text[..own_end]))
        .chain(sections.split(SECTION_HEADER).skip(1).map(parse_section))
        .chain(std::iter::repeat((u64::MAX, "")));
    (pem_text.split(CERTIFICATE_HEADER).skip(2).zip(details))
        .map(|(certificate, (end_time, role_text))| AuthorityText { certificate, end_time, role_text })
        .collect()
}

/// `pem_text` has a role's key, its certificate and the authority's.
pub(crate) fn format_file(pem_text: &str, replaced_authorities: &[AuthorityText<'_>]) -> String {
    let sections = replaced_authorities.iter().map(|AuthorityText { end_time, role_text, .. }| {
        format!(
            "{SECTION_HEADER}{end_time}\n{}\n",
            role_text.trim().replace(PEM_DELIMITER, SECTION_DELIMITER)
        )
    });
    let certificates =
        replaced_authorities.iter().map(|authority| format!("{CERTIFICATE_HEADER}{}", authority.certificate));
    sections.chain([pem_text.to_owned()]).chain(certificates).collect()
}

//! Per-role TLS credentials.
//!
//! A cluster's certificate authority signs one certificate for each role, and its key is then discarded. The
//! role and the cluster id are subject alternative names, so no holder of one role can obtain another.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use logmerge_runtime::{ClusterId, ConfigError, Settings};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PKCS_ED25519};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::replaced_credentials::{AuthorityText, format_file, parse_authorities};

/// A node that has missed more rotations is cut off.
const MAX_REPLACED_AUTHORITIES: usize = 4;
/// A certificate ends with its signature, of which this much identifies an authority.
const AUTHORITY_ID_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Server,
    Store,
    Worker,
    Client,
    Admin,
}

impl Role {
    pub const ALL: [Self; 5] = [Self::Server, Self::Store, Self::Worker, Self::Client, Self::Admin];

    pub(crate) fn to_subject_name(self) -> ServerName<'static> {
        format_subject_name("role", self)
    }

    pub(crate) fn from_certificate(certificate: &CertificateDer) -> Option<Self> {
        Self::ALL.into_iter().find(|role| has_subject_name(certificate, &role.to_subject_name()))
    }

    fn get_credentials_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.pem"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Server => "server",
            Self::Store => "store",
            Self::Worker => "worker",
            Self::Client => "client",
            Self::Admin => "admin",
        })
    }
}

/// How long a refused handshake is retried. A running node loads rotated credentials only after up to a tenth of a lease.
pub fn compute_refusal_timeout(settings: &Settings) -> std::time::Duration {
    settings.lease / 4
}

fn format_subject_name(attribute: &str, value: impl fmt::Display) -> ServerName<'static> {
    format!("{value}.{attribute}.logmerge.invalid").try_into().expect("roles and cluster ids are DNS labels")
}

fn has_subject_name(certificate: &CertificateDer, name: &ServerName) -> bool {
    ParsedCertificate::try_from(certificate).is_ok_and(|parsed| verify_server_name(&parsed, name).is_ok())
}

/// The credentials of every role, in memory.
#[derive(Clone)]
pub struct ClusterCredentials {
    cluster_id: ClusterId,
    /// By role: its private key, its certificate, the authority's certificate, and [what it replaces](crate::replaced_credentials).
    pem_texts: Arc<[String]>,
}

impl ClusterCredentials {
    pub fn generate(cluster_id: ClusterId) -> Self {
        Self {
            cluster_id,
            pem_texts: generate_pem_texts(cluster_id).expect("the certificate parameters are valid"),
        }
    }

    /// Generates credentials under which a node keeps accepting those in `directory` during `grace_period`, which is in seconds since the
    /// Unix epoch. The grace period of an earlier rotation is not extended. Returns `None` if `directory` has no valid file.
    pub fn generate_successor(
        cluster_id: ClusterId,
        directory: &Path,
        grace_period: Range<u64>,
    ) -> Option<Self> {
        let file_texts = Role::ALL.map(|role| {
            let is_valid = Credentials::load(directory, cluster_id, role).is_ok();
            fs::read_to_string(role.get_credentials_path(directory)).ok().filter(|_| is_valid)
        });
        let mut authorities = parse_authorities(file_texts.iter().flatten().next()?);
        authorities.retain(|authority| authority.end_time > grace_period.start);
        authorities.truncate(MAX_REPLACED_AUTHORITIES);
        let format_role_file = |(role, pem_text): (Role, &String)| {
            // A command does not outlast a rotation, and no node needs to reach it.
            let file_text = file_texts[role as usize].as_deref().filter(|_| role != Role::Admin);
            let own_authorities = parse_authorities(file_text.unwrap_or_default());
            let replaced = Vec::from_iter(authorities.iter().map(|authority| {
                let own = own_authorities.iter().find(|own| own.certificate == authority.certificate);
                let mut replaced = own.copied().unwrap_or(authority.without_role_text());
                replaced.end_time = authority.end_time.min(grace_period.end);
                replaced
            }));
            format_file(pem_text, &replaced)
        };
        let successor = Self::generate(cluster_id);
        let pem_texts = Role::ALL.into_iter().zip(&*successor.pem_texts).map(format_role_file).collect();
        Some(Self { cluster_id, pem_texts })
    }

    pub fn get_credentials(&self, role: Role) -> Credentials {
        self.get_credentials_with_provider(role, |_| {})
    }

    /// `modify_provider` may replace the TLS algorithms.
    pub fn get_credentials_with_provider(
        &self,
        role: Role,
        modify_provider: fn(&mut CryptoProvider),
    ) -> Credentials {
        Credentials::parse(self.pem_texts[role as usize].as_bytes(), self.cluster_id, role, modify_provider)
            .expect("generated credentials are valid")
    }

    /// Creates `directory`, with one file `ROLE.pem` of mode 0600 for each role. Overwrites nothing.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        fs::DirBuilder::new().mode(0o700).create(directory)?;
        self.replace_files(directory)
    }

    /// Replaces each `ROLE.pem` in `directory` atomically, once all are written. A file keeps its owner, and a new one gets the
    /// directory's.
    pub fn replace_files(&self, directory: &Path) -> io::Result<()> {
        let stage_file = |role: Role| {
            let path = role.get_credentials_path(directory);
            let owner = fs::metadata(&path).or_else(|_| fs::metadata(directory))?;
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
            file.write_all(self.pem_texts[role as usize].as_bytes())?;
            file.as_file().sync_all()?;
            Ok((file, path))
        };
        for (file, path) in Role::ALL.into_iter().map(stage_file).collect::<io::Result<Vec<_>>>()? {
            file.persist(path)?;
        }
        File::open(directory)?.sync_all()
    }
}

/// Ed25519 and fixed serial numbers give every handshake the same length, which a simulation needs to repeat.
fn generate_pem_texts(cluster_id: ClusterId) -> Result<Arc<[String]>, rcgen::Error> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("logmerge cluster {cluster_id}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.serial_number = Some(1.into());
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate_for(&PKCS_ED25519)?)?;

    let issue_credentials = |role: Role| {
        let names = [role.to_subject_name(), format_subject_name("cluster", cluster_id)];
        let mut parameters = CertificateParams::new(names.map(|name| name.to_str().into_owned()))?;
        parameters.distinguished_name.push(DnType::CommonName, format!("logmerge {role}"));
        parameters.serial_number = Some((2 + role as u64).into());
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(key.serialize_pem() + &parameters.signed_by(&key, &authority)?.pem() + &authority.pem())
    };
    Role::ALL.into_iter().map(issue_credentials).collect()
}

/// The credentials of one role. Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) role: Role,
    pub(crate) authority: Arc<[u8]>,
    /// Newest first.
    pub(crate) replaced_authorities: Arc<[ReplacedAuthority]>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

/// A node keeps the credentials of this authority until the rotation is complete, or until `end_time`.
pub(crate) struct ReplacedAuthority {
    pub authority: Arc<[u8]>,
    /// Seconds since the Unix epoch.
    pub end_time: u64,
    /// For a node that starts during the rotation.
    pub credentials: Option<Credentials>,
}

/// The certificates never expire, so a node whose clock is outside their nominal validity must accept them too.
#[derive(Debug)]
struct FixedTime;

impl rustls::time_provider::TimeProvider for FixedTime {
    fn current_time(&self) -> Option<rustls::pki_types::UnixTime> {
        const YEAR_2000: std::time::Duration = std::time::Duration::from_secs(946_684_800);
        Some(rustls::pki_types::UnixTime::since_unix_epoch(YEAR_2000))
    }
}

fn get_authority_id(authority: &[u8]) -> &[u8] {
    &authority[authority.len().saturating_sub(AUTHORITY_ID_BYTES)..]
}

impl Credentials {
    /// A connecting node sends it as its ALPN protocol, so that the peer can answer with credentials of the same authority.
    pub(crate) fn get_authority_id(&self) -> &[u8] {
        get_authority_id(&self.authority)
    }

    /// The time after which no replaced credentials are accepted, in seconds since the Unix epoch. `None` if there is no such limit.
    pub fn get_grace_period_end(&self) -> Option<u64> {
        self.replaced_authorities
            .iter()
            .map(|replaced| replaced.end_time)
            .max()
            .filter(|time| *time != u64::MAX)
    }

    /// Reads `directory/ROLE.pem`, and checks that it was issued for `cluster_id` and `role`.
    pub fn load(directory: &Path, cluster_id: ClusterId, role: Role) -> Result<Self, ConfigError> {
        let path = role.get_credentials_path(directory);
        fs::read(&path)
            .map_err(Into::into)
            .and_then(|pem_text| Self::parse(&pem_text, cluster_id, role, |_| {}))
            .map_err(|error| {
                ConfigError(format!("load credentials failed: {error} (path={})", path.display()))
            })
    }

    fn parse(
        pem_text: &[u8],
        cluster_id: ClusterId,
        role: Role,
        modify_provider: fn(&mut CryptoProvider),
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let certificates = CertificateDer::pem_slice_iter(pem_text).collect::<Result<Vec<_>, _>>()?;
        let (Ok(key), [certificate, authority, replaced_authorities @ ..]) =
            (PrivateKeyDer::from_pem_slice(pem_text), &certificates[..])
        else {
            return Err("expected a private key and at least two certificates in PEM format".into());
        };
        if !has_subject_name(certificate, &format_subject_name("cluster", cluster_id)) {
            return Err(format!("the certificate belongs to a cluster other than {cluster_id}").into());
        }
        if Role::from_certificate(certificate) != Some(role) {
            return Err(format!("the certificate has a role other than {role}").into());
        }

        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
        let roots = Arc::new(roots);
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but builds with only a C compiler"
        )]
        let mut provider = CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        };
        modify_provider(&mut provider);
        let provider = Arc::new(provider);

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client_config.alpn_protocols = vec![get_authority_id(authority).to_vec()];
        client_config.resumption = Resumption::disabled();
        client_config.time_provider = Arc::new(FixedTime);

        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate.clone()], key)?;
        server_config.send_tls13_tickets = 0;
        server_config.time_provider = Arc::new(FixedTime);

        let file_text = String::from_utf8_lossy(pem_text);
        let parse_replaced = |(authority, text): (&CertificateDer, AuthorityText)| ReplacedAuthority {
            authority: authority.as_ref().into(),
            end_time: text.end_time,
            credentials: Self::parse(text.to_pem_text().as_bytes(), cluster_id, role, modify_provider).ok(),
        };
        let replaced_texts = parse_authorities(&file_text).into_iter().skip(1);
        let replaced_authorities =
            replaced_authorities.iter().zip(replaced_texts).map(parse_replaced).collect();

        Ok(Self {
            role,
            authority: authority.as_ref().into(),
            replaced_authorities,
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
        })
    }
}

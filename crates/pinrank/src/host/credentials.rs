//! The cluster's secret, its certificate authority, and the certificate of each host.

use std::ffi::OsString;
use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use chrono::Datelike;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyIdMethod, KeyPair, KeyUsagePurpose, date_time_ymd,
};
use tempfile::NamedTempFile;

use super::hosts::HostsFile;
use crate::node::read_credential;

const VALIDITY_YEARS: i32 = 10;
/// A certificate that is valid from now would be refused by a host whose clock is behind.
const START_YEAR: i32 = 2000;
const MAX_COMMON_NAME_LENGTH: usize = 64;

/// The TLS files of one host.
#[derive(Clone)]
pub struct Credentials {
    pub ca_path: PathBuf,
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
}

impl Credentials {
    pub fn in_directory(directory: &Path) -> Self {
        let [ca_path, certificate_path, key_path] =
            ["ca.pem", "host.pem", "host.key"].map(|name| directory.join(name));
        Self { ca_path, certificate_path, key_path }
    }

    /// Returns the flags `{prefix}{name}=PATH` for the authority, the certificate and the key.
    pub fn format_flags(&self, prefix: &str, names: [&str; 3]) -> [OsString; 3] {
        let paths = [&self.ca_path, &self.certificate_path, &self.key_path];
        std::array::from_fn(|index| format_flag(&format!("{prefix}{}", names[index]), paths[index]))
    }
}

/// Returns `{flag}={path}`, also for a path that is not UTF-8.
pub fn format_flag(flag: &str, path: &Path) -> OsString {
    OsString::from_iter([flag.as_ref(), "=".as_ref(), path.as_os_str()])
}

/// Keeps existing files, so that another call adds only the new hosts.
pub fn create_credentials(hosts: &HostsFile, directory: &Path) -> Result<()> {
    let [secret_path, ca_path, ca_key_path] =
        ["secret", "ca.pem", "ca.key"].map(|name| directory.join(name));
    for name in ["secret", "ca.pem"].into_iter().filter(|name| is_missing(&directory.join(name))) {
        let entries = fs::read_dir(directory.join("hosts")).into_iter().flatten().flatten();
        if let Some(copy_path) =
            entries.map(|entry| entry.path().join(name)).find(|path| !is_missing(path))
        {
            bail!(
                "{} is missing, and a new one would not match the existing hosts; copy it from {}",
                directory.join(name).display(),
                copy_path.display()
            );
        }
    }
    if is_missing(&secret_path) {
        write_private_file(&secret_path, &hex::encode(rand::random::<[u8; 32]>()))?;
    }
    if is_missing(&ca_path) {
        if is_missing(&ca_key_path) {
            write_private_file(&ca_key_path, &KeyPair::generate()?.serialize_pem())?;
        }
        let key = read_key(&ca_key_path)?;
        write_private_file(&ca_path, &describe_authority(&key)?.self_signed(&key)?.pem())?;
    }
    for host in hosts.entries.iter().map(|entry| &entry.address.host) {
        let host_directory = directory.join("hosts").join(host);
        let credentials = Credentials::in_directory(&host_directory);
        if !is_missing(&credentials.certificate_path) {
            continue;
        }
        let (authority, ca_key) = (read_credential(&ca_path)?, read_key(&ca_key_path)?);
        let issuer = Issuer::new(describe_authority(&ca_key)?, ca_key);
        let mut parameters = create_parameters(host, std::slice::from_ref(host))?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        write_private_file(&host_directory.join("secret"), &read_credential(&secret_path)?)?;
        write_private_file(&credentials.ca_path, &authority)?;
        write_private_file(&credentials.key_path, &key.serialize_pem())?;
        // The certificate marks the directory as complete, so it is written last.
        let certificate = parameters.signed_by(&key, &issuer)?;
        write_private_file(&credentials.certificate_path, &certificate.pem())?;
    }
    Ok(())
}

fn read_key(path: &Path) -> Result<KeyPair> {
    KeyPair::from_pem(&read_credential(path)?)
        .with_context(|| format!("{} is not a PKCS #8 key", path.display()))
}

/// The name and the key identifier equal those in the authorities that release 0.1.0 created.
fn describe_authority(key: &KeyPair) -> Result<CertificateParams> {
    let mut parameters = create_parameters("pinrank authority", &[])?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key_id = digest(&SHA1_FOR_LEGACY_USE_ONLY, key.public_key_raw());
    parameters.key_identifier_method = KeyIdMethod::PreSpecified(key_id.as_ref().to_vec());
    Ok(parameters)
}

fn create_parameters(common_name: &str, host_names: &[String]) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(host_names)?;
    let common_name = common_name.get(..MAX_COMMON_NAME_LENGTH).unwrap_or(common_name);
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let today = chrono::Utc::now();
    parameters.not_before = date_time_ymd(START_YEAR, 1, 1);
    parameters.not_after = date_time_ymd(today.year() + VALIDITY_YEARS, today.month() as u8, 28);
    Ok(parameters)
}

fn is_missing(path: &Path) -> bool {
    !fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0)
}

/// Writes the lines of `text` atomically, and creates the parent directories.
fn write_private_file(path: &Path, text: &str) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.parent().context("the path has no parent")?;
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", text.trim_end())?;
        file.as_file().sync_all()?;
        Ok(file.persist(path).map(drop)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

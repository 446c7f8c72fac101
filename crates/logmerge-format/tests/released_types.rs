//! Compares each type that derives `Serialize` or `Deserialize` with its definition in each released version, without the fields
//! and variants that later versions have gated. postcard's encoding follows from those definitions.
//!
//! A rename changes no encoding, but fails too: apply it to the fixture by hand.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::{Attribute, Fields, Item};

const RELEASED_VERSIONS: [u8; 2] = [4, 5];
/// Those with stored or sent types.
const CRATE_NAMES: [&str; 6] = ["format", "raft", "rpc", "server", "state", "store"];

fn get_fixture_path(version: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/types-of-version-{version}.txt"))
}

fn format_tokens(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    attributes.iter().filter(|attribute| attribute.path().is_ident(name)).map(format_tokens).collect()
}

fn is_gated(attributes: &[Attribute], released_version: u8) -> bool {
    let text = format_attributes(attributes, "serde");
    let version =
        text.split_once("Since::<").and_then(|(_, rest)| rest.split_once('>')?.0.parse::<u8>().ok());
    version > Some(released_version)
}

fn format_fields(fields: &Fields, version: u8) -> String {
    let fields = fields.iter().filter(|field| !is_gated(&field.attrs, version)).filter_map(|field| {
        let attributes = format_attributes(&field.attrs, "serde");
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        (attributes != "#[serde(skip)]").then(|| format!("{attributes}{name}{}", format_tokens(&field.ty)))
    });
    format!("({})", Vec::from_iter(fields).join(", "))
}

/// Returns `None` unless the item is a serialized type.
fn format_type(item: &Item, version: u8) -> Option<String> {
    let (attributes, name, body) = match item {
        Item::Struct(item) => (&item.attrs, &item.ident, format_fields(&item.fields, version)),
        Item::Enum(item) => {
            let variants =
                item.variants.iter().enumerate().filter(|(_, variant)| !is_gated(&variant.attrs, version));
            let variants = variants.map(|(index, variant)| {
                let attributes = format_attributes(&variant.attrs, "serde");
                format!(" {index}={attributes}{}{}", variant.ident, format_fields(&variant.fields, version))
            });
            (&item.attrs, &item.ident, variants.collect())
        }
        _ => return None,
    };
    let is_serialized = format_attributes(attributes, "derive").to_lowercase().contains("serialize");
    is_serialized.then(|| format!("{name}{}{body}", format_attributes(attributes, "serde")))
}

fn parse_items(path: &Path) -> Vec<Item> {
    if path.file_stem().is_some_and(|name| name == "tests") {
        Vec::new()
    } else if path.is_dir() {
        path.read_dir().unwrap().flat_map(|entry| parse_items(&entry.unwrap().path())).collect()
    } else {
        syn::parse_file(&std::fs::read_to_string(path).unwrap()).unwrap().items
    }
}

/// Also has the type aliases that the serialized types name.
fn list_definitions(version: u8) -> BTreeSet<String> {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let items = CRATE_NAMES.map(|name| parse_items(&crates_directory.join(format!("logmerge-{name}/src"))));
    let mut definitions =
        BTreeSet::from_iter(items.iter().flatten().filter_map(|item| format_type(item, version)));
    let words =
        definitions.iter().flat_map(|text| text.split(|character: char| !character.is_alphanumeric()));
    let words = BTreeSet::from_iter(words.map(str::to_owned));
    for item in items.iter().flatten() {
        if let Item::Type(alias) = item
            && words.contains(&alias.ident.to_string())
        {
            definitions.insert(format!("{} = {}", alias.ident, format_tokens(&alias.ty)));
        }
    }
    definitions
}

#[test]
#[ignore = "writes the fixture of a new release"]
fn generate_released_types() {
    let version = *RELEASED_VERSIONS.last().unwrap();
    let mut file = File::create_new(get_fixture_path(version)).expect("a released fixture must not change");
    list_definitions(version).iter().for_each(|text| writeln!(file, "{text}").unwrap());
}

#[test]
fn released_types_keep_their_encodings() {
    for version in RELEASED_VERSIONS {
        let (definitions, fixture) =
            (list_definitions(version), std::fs::read_to_string(get_fixture_path(version)).unwrap());
        let changed_types = Vec::from_iter(fixture.lines().filter(|line| !definitions.contains(*line)));
        assert!(
            changed_types.is_empty(),
            "these types of version {version} have changed without a gate; see docs/internals/versions.md:\n{}",
            changed_types.join("\n")
        );
    }
}

#[test]
fn only_a_gated_addition_keeps_a_definition() {
    let format_enum = |variants: &str| {
        format_type(
            &syn::parse_str(&format!("#[derive(Serialize)] enum Message {{ {variants} }}")).unwrap(),
            4,
        )
        .unwrap()
    };
    for (variants, is_same) in [
        (
            r#"A(u8, #[serde(with = "FieldSince::<200>")] u8), B, #[serde(with = "VariantSince::<200>")] C(u8)"#,
            true,
        ),
        (r#"A(u8), #[serde(with = "VariantSince::<200>")] C(u8), B"#, false),
        (r#"A(u8, #[serde(with = "FieldSince::<4>")] u8), B"#, false),
        ("A(u8, u8), B", false),
        ("A(u16), B", false),
        ("A(u8), B, C", false),
        ("B, A(u8)", false),
    ] {
        assert_eq!(format_enum(variants) == format_enum("A(u8), B"), is_same, "{variants}");
    }
}

//! Asking one gateway at a time.

use keelhaul_manifest::Manifest;

/// The cluster as it looks to a client that knows only one gateway, for each gateway.
///
/// A test that expects a certain refusal needs this. A client that knows of another gateway moves there after a few
/// tens of milliseconds of silence. Its first attempt is then in doubt, so it rightly reports `outcome_unknown`.
pub fn each_gateway_alone(manifest: &Manifest) -> impl Iterator<Item = Manifest> {
    manifest.gateways.iter().map(|url| Manifest { gateways: vec![url.clone()], ..manifest.clone() })
}

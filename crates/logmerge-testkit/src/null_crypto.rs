//! TLS without public key arithmetic, which would take a third of a simulation's time. It authenticates nothing.

use std::sync::Arc;

use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, KeyProvider, SharedSecret, SupportedKxGroup, WebPkiSupportedAlgorithms,
};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, PrivateKeyDer, SignatureVerificationAlgorithm, alg_id,
};
use rustls::sign::{Signer, SigningKey};
use rustls::{Error, NamedGroup, SignatureAlgorithm, SignatureScheme};

/// Every public key, shared secret and signature.
const CONSTANT_BYTES: &[u8] = &[1; 32];

#[derive(Debug)]
struct NullCrypto;

pub(crate) fn disable_public_key_algorithms(provider: &mut CryptoProvider) {
    provider.kx_groups = vec![&NullCrypto];
    provider.key_provider = &NullCrypto;
    provider.signature_verification_algorithms = WebPkiSupportedAlgorithms {
        all: &[&NullCrypto],
        mapping: &[(SignatureScheme::ED25519, &[&NullCrypto])],
    };
}

impl SupportedKxGroup for NullCrypto {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(Self))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for NullCrypto {
    fn complete(self: Box<Self>, _peer_public_key: &[u8]) -> Result<SharedSecret, Error> {
        Ok(CONSTANT_BYTES.into())
    }

    fn pub_key(&self) -> &[u8] {
        CONSTANT_BYTES
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl KeyProvider for NullCrypto {
    fn load_private_key(&self, _key: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, Error> {
        Ok(Arc::new(Self))
    }
}

impl SigningKey for NullCrypto {
    fn choose_scheme(&self, _offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        Some(Box::new(Self))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for NullCrypto {
    fn sign(&self, _message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(CONSTANT_BYTES.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl SignatureVerificationAlgorithm for NullCrypto {
    fn verify_signature(
        &self,
        _key: &[u8],
        _message: &[u8],
        _signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }
}

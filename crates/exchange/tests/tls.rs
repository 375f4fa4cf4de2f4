//! Mutual TLS on the links between nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use exchange::{Call, Error, Member, Mesh, Network, NetworkConfig, Tls};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use repr::Generation;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

const ECHO: Call<Bytes, Bytes> = Call::bulk("echo");

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

fn credentials(signer: &Authority, trusted: &Authority) -> Tls {
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new(["node".to_owned()]).unwrap().signed_by(&key, signer).unwrap();
    let (chain, key) = (vec![certificate.der().clone()], || key.serialize_der().try_into().unwrap());
    let mut roots = RootCertStore::empty();
    roots.add(trusted.der().clone()).unwrap();
    #[allow(deprecated, reason = "ring is the one provider that is built")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build().unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    Tls {
        server: server.with_client_cert_verifier(verifier).with_single_cert(chain.clone(), key()).unwrap().into(),
        client: client.with_root_certificates(roots).with_client_auth_cert(chain, key()).unwrap().into(),
        name: "node".try_into().unwrap(),
    }
}

async fn start(tls: Option<Tls>) -> Network {
    let network = Network::bind(NetworkConfig { tls, ..NetworkConfig::loopback() }).await.unwrap();
    network.serve(ECHO, |_, bytes| async { bytes });
    network
}

fn large() -> Bytes {
    (0..2_000_000u32).flat_map(u32::to_le_bytes).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_the_same_authority_carry_calls_and_channel_messages() {
    let ours = authority();
    let nodes = [start(Some(credentials(&ours, &ours))).await, start(Some(credentials(&ours, &ours))).await];
    assert!(nodes[0].call(nodes[1].address(), ECHO, &large(), Duration::from_secs(30)).await.unwrap() == large());
    let members =
        nodes.each_ref().map(|node| Member { address: node.address().clone(), machine: "a".into(), workers: 1 });
    let [here, there] = nodes.each_ref().map(|node| Mesh::start(node, Generation(1), &members, |_| ()).0);
    let channel_message = vec![Bytes::from("small"), large()];
    for _ in 0..3 {
        let (channel, sent) = (here.channel(), channel_message.clone());
        std::thread::spawn(move || channel.send(1, sent));
        assert!(there.channel().receive().await == Some((0, channel_message.clone())));
    }
}

#[tokio::test]
async fn a_node_with_no_certificate_or_a_foreign_one_is_neither_heard_nor_spoken_to() {
    let (ours, theirs) = (authority(), authority());
    let member = start(Some(credentials(&ours, &ours))).await;
    for tls in [None, Some(credentials(&theirs, &theirs)), Some(credentials(&theirs, &ours))] {
        let stranger = start(tls).await;
        for (from, to) in [(&stranger, &member), (&member, &stranger)] {
            let error = from.call(to.address(), ECHO, &Bytes::new(), Duration::from_secs(30)).await.unwrap_err();
            assert!(matches!(error, Error::Rejected { .. } | Error::Unreachable { .. }), "{error}");
        }
    }
}

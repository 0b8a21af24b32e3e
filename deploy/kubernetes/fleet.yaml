# The fleet file that goes with nodes.yaml. It is no manifest. See docs/kubernetes.md.
version: 1
shards: 1
listen: 0.0.0.0
data_dir: /var/lib/tamberlane

# A pod has this file and its role's secrets in one folder.
tls: {ca_file: ca.pem, cert_file: "{role}.pem", key_file: "{role}.key"}
admin_https: {cert_file: ledger.pem, key_file: ledger.key}

regions:
  - {name: east, notice_url: "http://notices.east.example.com"}

# A node's name is its pod's.
ledgers:
  - {name: east-ledger-0, region: east, host: east-ledger-0.ledger.tamberlane.svc}
  - {name: east-ledger-1, region: east, host: east-ledger-1.ledger.tamberlane.svc}
  - {name: east-ledger-2, region: east, host: east-ledger-2.ledger.tamberlane.svc}
  - {name: east-ledger-3, region: east, host: east-ledger-3.ledger.tamberlane.svc}
  - {name: east-ledger-4, region: east, host: east-ledger-4.ledger.tamberlane.svc}
brokers:
  - {name: east-broker-0, region: east, host: east-broker-0.broker.tamberlane.svc}
  - {name: east-broker-1, region: east, host: east-broker-1.broker.tamberlane.svc}
profiles:
  - {name: east-profiles-0, region: east, host: east-profiles-0.profiles.tamberlane.svc}
user_key_file: user-key

exchanges:
  - {name: default, key_files: [exchange-default]}

signing:
  sign_with: 1
  keys:
    - {id: 1, file: signing-1}

admin_tokens:
  - {name: on-call, role: operate, file: token-on-call}

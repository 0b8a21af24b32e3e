# One file describes the whole fleet, and every node reads the same one.
# docs/configuration.md lists each setting. Relative file names start from this file's folder.
version: 1

# Fixed when the ledger is founded.
shards: 1
win_window: 300s

# Listeners bind to loopback unless this says otherwise.
listen: 0.0.0.0
data_dir: /var/lib/tamberlane

# Nodes admit each other by these, and a certificate lets its holder do only what its role does.
# {role} stands for ledger, broker or bidder. `tamberlane config keygen` makes them, and every other secret below.
tls:
  ca_file: secrets/ca.pem
  cert_file: secrets/{role}.pem
  key_file: secrets/{role}.key

# Ledger nodes serve the admin API over HTTPS, here with their own certificate, so clients must trust secrets/ca.pem.
# A certificate from an authority that your browsers know can take its place.
admin_https:
  cert_file: secrets/ledger.pem
  key_file: secrets/ledger.key

# A notice_url leads to the bid port of any bidder, usually through the region's load balancer.
regions:
  - {name: us-east, notice_url: "https://us-east.notices.example.com"}
  - {name: us-west, notice_url: "https://us-west.notices.example.com"}
  - {name: eu-west, notice_url: "https://eu-west.notices.example.com"}
  - {name: ap-south, notice_url: "https://ap-south.notices.example.com"}

# Five replicas over four regions outlast the loss of any one region.
ledgers:
  - {name: us-east-ledger-1, region: us-east, host: ledger-1.us-east.example.com}
  - {name: us-east-ledger-2, region: us-east, host: ledger-2.us-east.example.com}
  - {name: us-west-ledger-1, region: us-west, host: ledger-1.us-west.example.com}
  - {name: eu-west-ledger-1, region: eu-west, host: ledger-1.eu-west.example.com}
  - {name: ap-south-ledger-1, region: ap-south, host: ledger-1.ap-south.example.com}

brokers:
  - {name: us-east-broker-1, region: us-east, host: broker-1.us-east.example.com}
  - {name: us-east-broker-2, region: us-east, host: broker-2.us-east.example.com}
  - {name: us-west-broker-1, region: us-west, host: broker-1.us-west.example.com}
  - {name: us-west-broker-2, region: us-west, host: broker-2.us-west.example.com}
  - {name: eu-west-broker-1, region: eu-west, host: broker-1.eu-west.example.com}
  - {name: eu-west-broker-2, region: eu-west, host: broker-2.eu-west.example.com}
  - {name: ap-south-broker-1, region: ap-south, host: broker-1.ap-south.example.com}
  - {name: ap-south-broker-2, region: ap-south, host: broker-2.ap-south.example.com}

# Bidders are not listed. One named eu-west-bidder-17 joins eu-west with these settings.
bidders:
  bid_port: 9103
  http_port: 9003

# Your id in the IAB's Global Vendor List. Without it, no segments are used where the GDPR applies.
# tcf_vendor_id: 1234

# For cookie sync: a domain under which every region's notice_url lies.
# cookie_domain: bid.example

# An exchange posts to /bid/NAME?key=KEY.
exchanges:
  - name: default
    key_files: [secrets/exchange-default]
    network_allowance: 10ms
  - name: final-losses
    key_files: [secrets/exchange-final-losses]
    network_allowance: 10ms
    final_losses: true

# Every listed key verifies notices; one signs new bids.
signing:
  sign_with: 1
  keys:
    - {id: 1, file: secrets/signing-1}

admin_tokens:
  - {name: finance, role: read, file: secrets/token-finance}
  - {name: campaigns, role: write, file: secrets/token-campaigns}
  - {name: on-call, role: operate, file: secrets/token-on-call}

# For promtool: a fleet that is well for ten minutes, and then has every trouble at once.
rule_files: [../../../../../deploy/monitoring/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tamberlane", instance="a"}', values: 1x10 0x20}
      - {series: 'tamberlane_node_info{instance="b", role="bidder", region="east"}', values: 1x30}
      - {series: 'tamberlane_ready{instance="b", check="bids"}', values: 1x30}
      - {series: 'tamberlane_ready{instance="b", check="ledger"}', values: 1x10 0x20}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="b"}', values: 1x10 0x20}
      - {series: 'tamberlane_bidder_permit{instance="b", shard="0"}', values: 1x30}
      - {series: 'tamberlane_bidder_permit{instance="b", shard="1"}', values: 1x10 0x20}
      - {series: 'tamberlane_broker_forwarded{instance="k", shard="0"}', values: 0x10 1x20}
      - {series: 'tamberlane_ledger_leader{instance="l", shard="0"}', values: 1x10 0x20}
      - {series: 'tamberlane_ledger_committed_index{instance="l", shard="0"}', values: 0+100x30}
      - {series: 'tamberlane_ledger_applied_index{instance="m", shard="0"}', values: 0+100x10 1000x20}
      - {series: 'tamberlane_bidder_request_seconds_bucket{instance="b", le="0.005"}', values: 0+100x10 1000x20}
      - {series: 'tamberlane_bidder_request_seconds_bucket{instance="b", le="0.05"}', values: 0+100x30}
      - {series: 'tamberlane_bidder_request_seconds_bucket{instance="b", le="+Inf"}', values: 0+100x30}
      - {series: 'tamberlane_bidder_requests_total{instance="b"}', values: 0+100x30}
      - {series: 'tamberlane_bidder_no_bids_total{instance="b", reason="overload"}', values: 0x10 0+10x20}
      - {series: 'tamberlane_bidder_spool_bytes{instance="b"}', values: 0x10 99x20}
      - {series: 'tamberlane_bidder_notices_total{instance="b", kind="win", outcome="gone"}', values: 0x10 0+1x20}
      - {series: 'tamberlane_bidder_bids_total{instance="b", exchange="x"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="x", timing="in_window", price="stated"}', values: 0+90x30}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="x", timing="late", price="missing"}', values: 0x10 0+90x20}
      - {series: 'tamberlane_bidder_bids_total{instance="b", exchange="y"}', values: 0x10 0+900x20}
      - {series: 'tamberlane_ledger_closing_delay_seconds{instance="l", shard="0"}', values: 0x10 0+60x20}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="0", reason="after_window"}', values: 5x20 5+1x10}
      - {series: 'tamberlane_ledger_commands_not_applied{instance="l", shard="0"}', values: 0x10 1x20}
      - {series: 'tamberlane_ledger_losses_doubted{instance="l", shard="0", exchange="x"}', values: _x11 1x20}
      - {series: 'tamberlane_ledger_awaits_time{instance="l", shard="0"}', values: 0x10 1x20}
      - {series: 'tamberlane_ledger_clocks_ahead_seconds{instance="l", shard="0"}', values: 1x10 -600x20}
      - {series: 'tamberlane_config_refused{instance="b"}', values: 0x10 1x20}
      - {series: 'tamberlane_job_overdue_seconds{instance="l", name="group-shares"}', values: 0x10 0+60x20}
      - {series: 'tamberlane_bidder_auction_log_dropped_lines_total{instance="b"}', values: 0x10 0+9x20}
      - {series: 'tamberlane_data_dir_free_bytes{instance="l"}', values: 90000000000x10 1000x20}
      - {series: 'tamberlane_certificate_expiry_timestamp_seconds{instance="l"}', values: 2593000x30}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 10m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 25}]
  # Each exchange's own trouble, and no other's. One bidder may take the wins of another's bids.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_bidder_bids_total{instance="b", exchange="sound"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_wins_total{instance="c", exchange="sound", timing="in_window", price="stated"}', values: 0+100x30}
      - {series: 'tamberlane_bidder_wins_total{instance="c", exchange="sound", timing="late", price="missing"}', values: 0+2x30}
      - {series: 'tamberlane_bidder_bids_total{instance="b", exchange="quiet"}', values: 0+5x30}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="quiet", timing="in_window", price="stated"}', values: 0x30}
      - {series: 'tamberlane_bidder_bids_total{instance="b", exchange="silent"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="silent", timing="in_window", price="stated"}', values: 7x30}
      - {series: 'tamberlane_bidder_no_bids_total{instance="b", exchange="silent", reason="no_notices"}', values: 0x12 0+800x18}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="slow", timing="late", price="stated"}', values: 0x6 0+50x24}
      - {series: 'tamberlane_bidder_wins_total{instance="b", exchange="vague", timing="in_window", price="missing"}', values: 0+50x30}
    promql_expr_test:
      - expr: count by (alertname, exchange) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ExchangeSendsNoWins", exchange="silent"}', value: 1}
          - {labels: '{alertname="ExchangeGetsFewBids", exchange="silent"}', value: 1}
          - {labels: '{alertname="ExchangeBillsLate", exchange="slow"}', value: 1}
          - {labels: '{alertname="ExchangeSendsNoPrices", exchange="vague"}', value: 1}
  # The fleet is well, and buys nothing. Beside each trouble is a like series that is none.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_bidder_requests_total{instance="b", exchange="wrong-key", outcome="unauthorized"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_requests_total{instance="b", exchange="garbled", outcome="malformed"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_requests_total{instance="b", exchange="sound", outcome="malformed"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_requests_total{instance="b", exchange="sound", outcome="no_bid"}', values: 0+90000x30}
      - {series: 'tamberlane_bidder_requests_total{instance="b", exchange="unused", outcome="unauthorized"}', values: 0+5x30}
      - {series: 'tamberlane_bidder_refused_requests_total{instance="b", reason="unknown_exchange"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_refused_requests_total{instance="b", reason="unknown_path"}', values: 0+30x30}
      - {series: 'tamberlane_bidder_no_bids_total{instance="b", reason="no_profile"}', values: 0+900x30}
      - {series: 'tamberlane_bidder_profile_store{instance="b"}', values: 0x30}
      - {series: 'tamberlane_bidder_no_bids_total{instance="c", reason="no_profile"}', values: 0+9x30}
      - {series: 'tamberlane_bidder_profile_store{instance="c"}', values: 1x30}
      - {series: 'tamberlane_bidder_no_bids_total{instance="storeless", reason="no_profile"}', values: 0x30}
      - {series: 'tamberlane_bidder_profile_store{instance="storeless"}', values: 0x30}
      - {series: 'tamberlane_ledger_lacking_bytes{instance="stuck", shard="0"}', values: 9000x30}
      - {series: 'tamberlane_ledger_lacking_bytes{instance="filling", shard="0"}', values: 9000-100x30}
      - {series: 'tamberlane_node_info{instance="full", role="broker"}', values: 1x30}
      - {series: 'jvm_memory_used_bytes{instance="full", area="heap"}', values: 90x30}
      - {series: 'jvm_memory_max_bytes{instance="full", area="heap"}', values: 100x30}
      - {series: 'jvm_memory_used_bytes{instance="not-ours", area="heap"}', values: 90x30}
      - {series: 'jvm_memory_max_bytes{instance="not-ours", area="heap"}', values: 100x30}
    promql_expr_test:
      - expr: count by (alertname, exchange, reason, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ExchangeRefused", exchange="wrong-key"}', value: 1}
          - {labels: '{alertname="ExchangeRefused", exchange="garbled"}', value: 1}
          - {labels: '{alertname="RequestsMisdirected", reason="unknown_exchange"}', value: 1}
          - {labels: '{alertname="BidderLacksProfiles", instance="b"}', value: 1}
          - {labels: '{alertname="ReplicaLacksWins", instance="stuck"}', value: 1}
          - {labels: '{alertname="HeapNearlyFull", instance="full"}', value: 1}
  # A region, and then the ledger, that go silent. Their series end, and are not zero.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_node_info{instance="b", role="bidder", region="east"}', values: 1x10 stale}
      - {series: 'tamberlane_ready{instance="b", check="bids"}', values: 1x10 stale}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="b"}', values: 1x10 stale}
      - {series: 'tamberlane_bidder_permit{instance="b", shard="0"}', values: 1x10 stale}
      - {series: 'tamberlane_bidder_spool_bytes{instance="b"}', values: 0x9 99 stale}
      - {series: 'tamberlane_node_info{instance="c", role="bidder", region="west"}', values: 1x30}
      - {series: 'tamberlane_ready{instance="c", check="bids"}', values: 1x30}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="c"}', values: 1x30}
      - {series: 'tamberlane_bidder_spool_bytes{instance="c"}', values: 0x5 99 0 stale}
      - {series: 'tamberlane_ledger_leader{instance="l", shard="0"}', values: 1x20 stale}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, region, instance) (ALERTS{alertstate="firing"})
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="RegionNotBidding", region="east"}', value: 1}
          - {labels: '{alertname="ShardNotBidding", region="east"}', value: 1}
          - {labels: '{alertname="WinsWaitingOnDisk", instance="b"}', value: 1}
          - {labels: '{alertname="ShardWithoutLeader"}', value: 1}
  # Write-offs after a restore (shard 0), and a replica that is rebuilt while no other is scraped (1). Shard 2 writes off
  # while nothing is scraped, and shard 3 between a restore and its first scrape.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_ledger_leader{instance="l", shard="0"}', values: 1x20 stale _x2 1x30}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="0", reason="above_bid"}', values: 9x20 stale}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="0", reason="above_bid", epoch="e"}', values: _x24 0x8 4.5x21}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="3", reason="above_bid"}', values: 9x20 stale}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="3", reason="above_bid", epoch="e"}', values: _x32 4.5x21}
      - {series: 'tamberlane_ledger_leader{instance="l", shard="1"}', values: 1x20 stale _x2 0x10 1x19}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="1", reason="above_bid"}', values: 9x20 stale _x2 0+1x9 9x20}
      - {series: 'tamberlane_ledger_leader{instance="l", shard="2"}', values: 1x10 stale _x20 1x22}
      - {series: 'tamberlane_ledger_written_off_dollars_total{instance="l", shard="2", reason="above_bid"}', values: 9x10 stale _x20 12x22}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="MoneyWrittenOff"}', eval_time: 31m, exp_samples: []}
      - expr: count by (shard) (ALERTS{alertname="MoneyWrittenOff", alertstate="firing"})
        eval_time: 36m
        exp_samples: [{labels: '{shard="0"}', value: 1}, {labels: '{shard="2"}', value: 1}, {labels: '{shard="3"}', value: 1}]
      - {expr: 'ALERTS{alertname="MoneyWrittenOff"}', eval_time: 50m, exp_samples: []}
  # Two bidders agree on key 1, and differ on key 2.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_bidder_key_fingerprint{instance="a", id="1", fingerprint="x"}', values: 1x5}
      - {series: 'tamberlane_bidder_key_fingerprint{instance="b", id="1", fingerprint="x"}', values: 1x5}
      - {series: 'tamberlane_bidder_key_fingerprint{instance="a", id="2", fingerprint="y"}', values: 1x5}
      - {series: 'tamberlane_bidder_key_fingerprint{instance="b", id="2", fingerprint="z"}', values: 1x5}
    promql_expr_test:
      - expr: count by (id) (ALERTS{alertname="SigningKeysDiffer", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{id="2"}', value: 1}]
  # What an operator has asked for is no trouble, and hides none: a drained region, and an exchange without prices.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_node_info{instance="a", role="bidder", region="drained"}', values: 1x30}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="a"}', values: 1x30}
      - {series: 'tamberlane_bidder_drained{instance="a"}', values: 1x30}
      - {series: 'tamberlane_ready{instance="a", check="bids"}', values: 0x30}
      - {series: 'tamberlane_ready{instance="a", check="ledger"}', values: 1x30}
      - {series: 'tamberlane_node_info{instance="b", role="bidder", region="drained"}', values: 1x30}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="b"}', values: 1x30}
      - {series: 'tamberlane_bidder_drained{instance="b"}', values: 1x30}
      - {series: 'tamberlane_ready{instance="b", check="bids"}', values: 0x30}
      - {series: 'tamberlane_ready{instance="b", check="ledger"}', values: 0x30}
      - {series: 'tamberlane_node_info{instance="c", role="bidder", region="broken"}', values: 1x30}
      - {series: 'tamberlane_bidder_shards_with_permit{instance="c"}', values: 1x30}
      - {series: 'tamberlane_bidder_drained{instance="c"}', values: 0x30}
      - {series: 'tamberlane_ready{instance="c", check="bids"}', values: 0x30}
      - {series: 'tamberlane_ready{instance="c", check="ledger"}', values: 1x30}
      - {series: 'tamberlane_bidder_wins_total{instance="a", exchange="prebid", timing="in_window", price="missing"}', values: 0+90x30}
      - {series: 'tamberlane_bidder_expects_prices{instance="a", exchange="prebid"}', values: 0x30}
      - {series: 'tamberlane_bidder_wins_total{instance="a", exchange="vague", timing="in_window", price="missing"}', values: 0+90x30}
      - {series: 'tamberlane_bidder_expects_prices{instance="a", exchange="vague"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance, check, region, exchange) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NodeUnready", instance="b", check="ledger"}', value: 1}
          - {labels: '{alertname="NodeUnready", instance="c", check="bids"}', value: 1}
          - {labels: '{alertname="RegionNotBidding", region="broken"}', value: 1}
          - {labels: '{alertname="ExchangeSendsNoPrices", exchange="vague"}', value: 1}
  # A bidder's disk that has refused wins, one that fails, and one that failed long ago.
  - interval: 1m
    input_series:
      - {series: 'tamberlane_bidder_refused_win_bytes{instance="refused"}', values: 0x10 600x20}
      - {series: 'tamberlane_bidder_first_write_failures_total{instance="failing"}', values: 0x10 0+1x20}
      - {series: 'tamberlane_bidder_refused_win_bytes{instance="well"}', values: 0x30}
      - {series: 'tamberlane_bidder_first_write_failures_total{instance="well"}', values: 5x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RefusedWinsOnDisk", instance="refused"}', value: 1}
          - {labels: '{alertname="BidderDiskFailing", instance="failing"}', value: 1}

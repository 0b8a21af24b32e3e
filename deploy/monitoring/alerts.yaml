# Prometheus alert rules. They expect every node to be scraped under the job "tamberlane".
# docs/runbook.md says what to do about each.
groups:
  - name: tamberlane
    rules:
      - alert: NodeDown
        expr: up{job="tamberlane"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: NodeUnready
        expr: tamberlane_ready == 0 unless (tamberlane_ready{check="bids"} and on (instance) tamberlane_bidder_drained == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} fails its {{ $labels.check }} check; its /readyz says why."
      - alert: RegionNotBidding
        # A node that is gone has no series, so these rules start from what was there in the last hour.
        expr: >
          max by (region) (max_over_time(tamberlane_node_info{role="bidder"}[1h]))
          unless max by (region) (tamberlane_ready{check="bids"} * on (instance) tamberlane_bidder_shards_with_permit * on (instance) group_left (region) tamberlane_node_info) > 0
          unless max by (region) (tamberlane_bidder_drained * on (instance) tamberlane_bidder_shards_with_permit * on (instance) group_left (region) tamberlane_node_info) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No bidder in {{ $labels.region }} can bid."
      - alert: ShardNotBidding
        expr: >
          max by (region, shard) (max_over_time((tamberlane_bidder_permit * on (instance) group_left (region) tamberlane_node_info)[1h:15s]))
          unless max by (region, shard) (tamberlane_bidder_permit * on (instance) group_left (region) tamberlane_node_info) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No bidder in {{ $labels.region }} can bid for the campaigns of shard {{ $labels.shard }}."
      - alert: LeaderOutOfReach
        expr: tamberlane_broker_forwarded == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reaches the leader of shard {{ $labels.shard }} only through a follower."
      - alert: ShardWithoutLeader
        expr: max by (shard) (max_over_time(tamberlane_ledger_leader[1h])) unless max by (shard) (tamberlane_ledger_leader) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so it commits nothing, and its campaigns have stopped bidding."
      - alert: LedgerAwaitsTime
        expr: max by (shard) (tamberlane_ledger_awaits_time) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} can't tell how long it was down, and nothing is bid until `ledger confirm-time`."
      - alert: LedgerClocksDisagree
        expr: min by (shard) (abs(tamberlane_ledger_clocks_ahead_seconds)) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Most ledger nodes' wall clocks differ from the time by which shard {{ $labels.shard }} turns its days."
      - alert: ReplicaBehind
        expr: tamberlane_ledger_applied_index < on (shard) group_left () max by (shard) (tamberlane_ledger_committed_index offset 1m)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is over a minute behind on shard {{ $labels.shard }}."
      - alert: ReplicaLacksWins
        expr: tamberlane_ledger_lacking_bytes > 0 and tamberlane_ledger_lacking_bytes >= tamberlane_ledger_lacking_bytes offset 10m
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not whole in shard {{ $labels.shard }}, and is getting nothing from its peers."
      - alert: ExchangeRefused
        expr: >
          sum by (exchange) (rate(tamberlane_bidder_requests_total{outcome=~"unauthorized|malformed"}[5m])) > 1
          and sum by (exchange) (rate(tamberlane_bidder_requests_total{outcome=~"unauthorized|malformed"}[5m]))
          / sum by (exchange) (rate(tamberlane_bidder_requests_total[5m])) > 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over a tenth of the requests for {{ $labels.exchange }} get 400 or 401."
      - alert: RequestsMisdirected
        expr: sum by (reason) (rate(tamberlane_bidder_refused_requests_total[5m])) > 10
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over ten requests a second are refused as {{ $labels.reason }}, and count for no exchange."
      - alert: BidderLacksProfiles
        expr: >
          sum by (instance) (rate(tamberlane_bidder_no_bids_total{reason="no_profile"}[5m])) > 0
          and on (instance) avg_over_time(tamberlane_bidder_profile_store[5m]) < 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no store of users, so campaigns with caps or audiences do not bid there."
      - alert: HeapNearlyFull
        expr: >
          min_over_time(jvm_memory_used_bytes{area="heap"}[10m]) / jvm_memory_max_bytes{area="heap"} > 0.85
          and on (instance) tamberlane_node_info
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 85% of the heap of {{ $labels.instance }} stays in use, and a node whose heap is full exits."
      - alert: CampaignsSkipped
        expr: tamberlane_bidder_skipped > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some campaigns or models do not fit the heap of {{ $labels.instance }}, and do not bid there."
      - alert: SlowAnswers
        # A request is dated from the earliest that it can have come, which is up to a nap of 10 ms too early.
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tamberlane_bidder_request_seconds_bucket[2m]))) > 0.025
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} takes over 25 ms for more than 1% of its answers."
      - alert: SheddingRequests
        expr: >
          sum by (instance) (rate(tamberlane_bidder_no_bids_total{reason=~"overload|deadline|unsent"}[2m]))
          / sum by (instance) (rate(tamberlane_bidder_requests_total[2m])) > 0.02
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no time for over 2% of its requests."
      - alert: HandshakesUnfinished
        expr: rate(tamberlane_bidder_unfinished_handshakes_total[5m]) > 5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over five TLS handshakes a second end unfinished at {{ $labels.instance }}, and may have had wins."
      - alert: LedgerBehindWithWins
        expr: avg(tamberlane_bidder_bid_share) < 0.9
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Bidders are passing over requests, because the ledger can't commit their wins fast enough."
      - alert: WinsWaitingOnDisk
        expr: last_over_time(tamberlane_bidder_spool_bytes[1h]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds wins that the ledger does not have. Keep its disk."
      - alert: RefusedWinsOnDisk
        expr: tamberlane_bidder_refused_win_bytes > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} holds wins whose bids the ledger does not know. Keep its disk."
      - alert: BidderDiskFailing
        expr: increase(tamberlane_bidder_first_write_failures_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write or sync wins as they come, so a crash could lose some."
      - alert: MoneyReturningLate
        expr: max by (shard) (tamberlane_ledger_closing_delay_seconds) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} is behind on wins, so it keeps their money held."
      # A rebuilt replica counts up from zero, so the count is compared with the highest before these 15 minutes.
      # A restore starts a new series from zero, all of which is new.
      - alert: MoneyWrittenOff
        expr: >
          max by (shard, reason) (
            max by (shard, reason, epoch) (tamberlane_ledger_written_off_dollars_total)
            - max by (shard, reason, epoch) (max_over_time(tamberlane_ledger_written_off_dollars_total[1h] offset 15m))
            or
            max by (shard, reason, epoch) (tamberlane_ledger_written_off_dollars_total{epoch!=""})
            unless max by (shard, reason, epoch) (max_over_time(tamberlane_ledger_written_off_dollars_total[1h] offset 15m))
          ) > 1
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has written off over $1 as {{ $labels.reason }} in 15 minutes."
      - alert: ExchangeBillsLate
        expr: >
          sum by (exchange) (increase(tamberlane_bidder_wins_total{timing="late"}[10m]))
          / sum by (exchange) (increase(tamberlane_bidder_wins_total[10m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 5% of the wins from {{ $labels.exchange }} come after their billing window."
      - alert: ExchangeSendsNoWins
        expr: >
          sum by (exchange) (increase(tamberlane_bidder_bids_total[15m] offset 5m)) > 1000
          unless sum by (exchange) (increase(tamberlane_bidder_wins_total[20m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.exchange }} gets bids and reports no wins, so it may bill for wins that no campaign pays."
      - alert: ExchangeGetsFewBids
        expr: sum by (exchange) (increase(tamberlane_bidder_no_bids_total{reason="no_notices"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.exchange }} gets 1% of its bids in a region, because its win notices have stopped."
      - alert: ExchangeLossesDoubted
        expr: max by (exchange) (tamberlane_ledger_losses_doubted) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Wins from {{ $labels.exchange }} follow its losses, so those losses free no money."
      - alert: ExchangeSendsNoPrices
        expr: >
          sum by (exchange) (increase(tamberlane_bidder_wins_total{price="missing"}[10m]))
          / sum by (exchange) (increase(tamberlane_bidder_wins_total[10m])) > 0.05
          unless max by (exchange) (tamberlane_bidder_expects_prices) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of the wins from {{ $labels.exchange }} have no price that can be believed."
      - alert: WinsRefused
        expr: sum by (outcome) (increase(tamberlane_bidder_notices_total{kind="win", outcome=~"not_ours|gone|unsaved|malformed"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Win notices are being refused as {{ $labels.outcome }}."
      - alert: SigningKeysDiffer
        expr: count by (id) (count by (id, fingerprint) (tamberlane_bidder_key_fingerprint)) > 1
        labels: {severity: page}
        annotations:
          summary: "Bidders have different values of signing key {{ $labels.id }}, and refuse each other's wins under it."
      - alert: ConfigRefused
        expr: tamberlane_config_refused == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused its fleet file, and may not start again with it."
      - alert: JobOverdue
        expr: tamberlane_job_overdue_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "The job {{ $labels.name }} of {{ $labels.instance }} has failed or hung for over a minute."
      - alert: AuctionLogDropsLines
        expr: increase(tamberlane_bidder_auction_log_dropped_lines_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops lines of its auction log."
      - alert: EventsFillTheirRoom
        expr: max by (shard) (tamberlane_ledger_click_room_used) > 0.8 or max by (shard) (tamberlane_ledger_conversion_room_used) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} will soon count no more clicks or conversions."
      - alert: DiskFilling
        expr: predict_linear(tamberlane_data_dir_free_bytes[1h], 6 * 3600) < 0 or tamberlane_data_dir_free_bytes < 2e9
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within six hours."
      - alert: CommandNotApplied
        expr: tamberlane_ledger_commands_not_applied > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} could not apply a command of shard {{ $labels.shard }}, which may have stopped its bidding."
      - alert: CertificateExpiring
        expr: tamberlane_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.setting }} certificate of {{ $labels.instance }} expires within 30 days."

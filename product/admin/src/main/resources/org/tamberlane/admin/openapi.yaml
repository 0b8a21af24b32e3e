openapi: 3.1.0
info:
  title: Tamberlane admin API
  version: "1"
  description: >-
    Every ledger node serves every call. A write is answered once it is durable, and a read sees every write and win
    acknowledged before it. x-role is the least role that a call's token needs. An unknown query parameter is an error.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security: [{token: []}]
paths:
  /v1/campaigns:
    get:
      summary: List campaigns in order of id, by pages; or export them all as JSON Lines or CSV
      x-role: read
      parameters:
        - {name: after, in: query, description: The next of the page before, schema: {type: string}}
        - {name: limit, in: query, description: "A page has 100 by default and 10,000 at most; an export has all", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/advertiser"
        - {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
        - {name: flagged, in: query, description: Only those that have warnings, schema: {type: boolean}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: The campaigns
          content:
            application/json: {schema: {$ref: "#/components/schemas/Page"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Campaign"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      summary: Create or replace many campaigns; if any row is invalid or stale, nothing changes
      x-role: write
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/progress"
        - $ref: "#/components/parameters/refuse_steep_raises"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: If-None-Match, in: header, description: "* lets each row only create; any other condition gets 400", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/Campaign"}}
          text/csv: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Bulk"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Merge into many campaigns; a row with a new id must be a whole campaign
      x-role: write
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/progress"
        - $ref: "#/components/parameters/refuse_steep_raises"
        - $ref: "#/components/parameters/refuse_overtaken"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: If-None-Match, in: header, description: "* lets each row only create; any other condition gets 400", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {type: object, required: [id]}}
          text/csv: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Bulk"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: Read a campaign
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Create or replace a campaign; money already spent stays spent
      x-role: write
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: If-None-Match, in: header, description: "* writes only if the campaign is new", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Campaign"}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "201": {$ref: "#/components/responses/Campaign"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Change a campaign by a JSON merge patch
      x-role: write
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: if_status, in: query, description: Writes only if this is its status, schema: {$ref: "#/components/schemas/Status"}}
        - $ref: "#/components/parameters/if_daily_budget"
        - $ref: "#/components/parameters/if_total_budget"
        - $ref: "#/components/parameters/refuse_overtaken"
        - {name: if_bid_cpm, in: query, description: Writes only if this is its bid_cpm, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/merge-patch+json: {schema: {type: object}, example: {daily_budget: "40"}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Delete an archived campaign once every day on which it bid is final; its wins and spend stay, and its id is not used again
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
      responses:
        "204": {description: It is deleted}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}/spend:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: One campaign's spend on one day of its time zone
      x-role: read
      parameters:
        - {name: day, in: query, description: By default its current day, schema: {$ref: "#/components/schemas/Day"}}
      responses:
        "200":
          description: The day's spend
          content:
            application/json: {schema: {$ref: "#/components/schemas/Spend"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}/funnel:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: Why a campaign is or is not bidding
      x-role: read
      responses:
        "200":
          description: As of now
          content:
            application/json: {schema: {$ref: "#/components/schemas/Funnel"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaigns/{id}/money:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: Where a campaign's money is now, and its plan for the day
      x-role: read
      responses:
        "200":
          description: As of now
          content:
            application/json: {schema: {$ref: "#/components/schemas/MoneyNow"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/advertisers:
    get:
      summary: List advertisers in order of id, by pages
      x-role: read
      parameters:
        - {name: after, in: query, description: The next of the page before, schema: {type: string}}
        - {name: limit, in: query, description: "100 by default, and 1,000 at most", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/advertiser"
        - {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
        - {name: label, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [advertisers, next]
                properties:
                  advertisers: {type: array, items: {$ref: "#/components/schemas/Advertiser"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/advertisers/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string, maxLength: 765}}
    get:
      summary: Read an advertiser
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Advertiser"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Create or replace an advertiser, whose budgets bind the sum of its campaigns
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: If-None-Match, in: header, description: "* writes only if the advertiser is new", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Advertiser"}}
      responses:
        "200": {$ref: "#/components/responses/Advertiser"}
        "201": {$ref: "#/components/responses/Advertiser"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Change an advertiser by a JSON merge patch
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - $ref: "#/components/parameters/if_daily_budget"
        - $ref: "#/components/parameters/if_total_budget"
        - $ref: "#/components/parameters/refuse_overtaken"
      requestBody:
        required: true
        content:
          application/merge-patch+json: {schema: {type: object}, example: {daily_budget: "40"}}
      responses:
        "200": {$ref: "#/components/responses/Advertiser"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/advertisers/{id}/spend:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string, maxLength: 765}}
    get:
      summary: The sum of an advertiser's campaigns on one day, and over all days
      x-role: read
      parameters:
        - {name: day, in: query, description: By default the current day, schema: {$ref: "#/components/schemas/Day"}}
      responses:
        "200":
          description: The spend
          content:
            application/json: {schema: {$ref: "#/components/schemas/Spend"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders:
    get:
      summary: List orders in order of id, by pages
      x-role: read
      parameters:
        - {name: after, in: query, description: The next of the page before, schema: {type: string}}
        - {name: limit, in: query, description: "100 by default, and 1,000 at most", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/advertiser"
        - {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
        - {name: label, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [orders, next]
                properties:
                  orders: {type: array, items: {$ref: "#/components/schemas/Order"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    get:
      summary: Read an order
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Create or replace an order, whose budgets bind the sum of its campaigns
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - {name: If-None-Match, in: header, description: "* writes only if the order is new", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Order"}}
      responses:
        "200": {$ref: "#/components/responses/Order"}
        "201": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      summary: Change an order by a JSON merge patch
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
        - $ref: "#/components/parameters/if_daily_budget"
        - $ref: "#/components/parameters/if_total_budget"
        - $ref: "#/components/parameters/refuse_overtaken"
      requestBody:
        required: true
        content:
          application/merge-patch+json: {schema: {type: object}, example: {daily_budget: "40"}}
      responses:
        "200": {$ref: "#/components/responses/Order"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders/{id}/spend:
    parameters:
      - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    get:
      summary: The sum of an order's campaigns on one day, and over all days
      x-role: read
      parameters:
        - {name: day, in: query, description: By default the current day, schema: {$ref: "#/components/schemas/Day"}}
      responses:
        "200":
          description: The spend
          content:
            application/json: {schema: {$ref: "#/components/schemas/Spend"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/campaign-search:
    get:
      summary: Find campaigns, with today's spend
      x-role: read
      parameters:
        - {name: q, in: query, description: "An advertiser, an id, or part of either or of a name, in any case", schema: {type: string}}
        - name: match
          in: query
          description: "`best` finds only the advertiser, or else the id, that `q` names in full, if there is one"
          schema: {enum: [best, part], default: best}
        - $ref: "#/components/parameters/advertiser"
        - {name: order, in: query, description: Only that order's campaigns, schema: {type: string}}
        - {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
        - {name: underspending, in: query, description: "Only those with a shortfall, among the 5,000 largest active budgets that are found", schema: {type: boolean}}
        - {name: sort, in: query, schema: {enum: [charged, budget, id], default: charged}}
        - {name: page, in: query, schema: {type: integer, minimum: 1, default: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
      responses:
        "200":
          description: As of now
          content:
            application/json: {schema: {$ref: "#/components/schemas/Found"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/spend:
    get:
      summary: Every campaign's spend, by default on its current day; days are kept for 92 days, and a `from` that reaches expired spend gets 410
      x-role: read
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/advertiser"
        - {name: group_by, in: query, description: "advertiser, order or exchange, day or month, creative, hour, or one of each with a comma between. Creatives and hours are summed from the win log", schema: {type: string}}
        - {name: time_zone, in: query, description: "Sums the win log by the dates of its bids in this zone. It gets 410 if wins since `from` may have expired", schema: {type: string}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each day of each campaign or group
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Spend"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/wins:
    get:
      summary: The win log; a download that breaks off ends without its last HTTP chunk, or short of its length
      x-role: read
      parameters:
        - $ref: "#/components/parameters/campaign"
        - {name: day, in: query, description: The budget day, schema: {$ref: "#/components/schemas/Day"}}
        - {name: exchange, in: query, schema: {type: string}}
        - {name: from, in: query, description: "The first budget day, or the first bid time", schema: {type: string}}
        - {name: to, in: query, description: "The last budget day, or the bid time to stop before", schema: {type: string}}
        - {name: after, in: query, description: "The cursor of the last whole line received. It gets 410 if a restore or the retention could make it skip a win", schema: {type: string}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each win
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Win"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      summary: The clicks and conversions that were counted, from the win log
      x-role: read
      parameters:
        - $ref: "#/components/parameters/campaign"
        - {name: day, in: query, description: The budget day of the arrival, schema: {$ref: "#/components/schemas/Day"}}
        - {name: exchange, in: query, schema: {type: string}}
        - {name: from, in: query, description: "The first budget day, or the first time of arrival", schema: {type: string}}
        - {name: to, in: query, description: "The last budget day, or the time to stop before", schema: {type: string}}
        - {name: after, in: query, description: "The cursor of the last whole line received, as for wins", schema: {type: string}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each click or conversion
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/refused-notices:
    get:
      summary: Wins that got 410 and are not on record, by exchange and UTC date of first arrival. Each bid counts once
      x-role: read
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each exchange and date
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/RefusedNotices"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    get:
      summary: Who changed each field of each campaign, and when; kept for 92 days
      description: With campaign=fleet/bidding, the last 1,000 turns of the stop switches instead.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/campaign"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - {name: field, in: query, description: "Only this field and its members, such as bid_cpm or targeting", schema: {type: string}}
        - {name: actor, in: query, description: Only changes made with the token of this name, schema: {type: string}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each changed field, by campaign and then oldest first
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/FieldChange"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/budget-changes:
    get:
      summary: Who set each budget, and when; kept for 92 days after it was replaced
      x-role: read
      parameters:
        - $ref: "#/components/parameters/campaign"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each change, by campaign and then oldest first
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/BudgetChange"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/creatives:
    get:
      summary: Each creative's crid and approvals, in the order of the campaigns' ids
      x-role: read
      parameters:
        - $ref: "#/components/parameters/campaign"
        - {name: after, in: query, description: The id of the last campaign that was received whole, schema: {type: string}}
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each creative
          content:
            application/x-ndjson:
              schema:
                type: object
                additionalProperties: false
                required: [campaign, creative, crid, exchanges]
                properties:
                  campaign: {$ref: "#/components/schemas/Id"}
                  creative: {$ref: "#/components/schemas/Id"}
                  crid: {type: string}
                  exchanges: {$ref: "#/components/schemas/Registrations"}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rates:
    get:
      summary: Read the rates of other currencies
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Rates"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Replace all rates, which then last 96 hours
      x-role: write
      parameters:
        - {name: force, in: query, description: Allows an empty table or a move of more than 10%, schema: {type: boolean}}
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Rates"}}
      responses:
        "200": {$ref: "#/components/responses/Rates"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/models:
    get:
      summary: List the models by name
      x-role: read
      responses:
        "200":
          description: A line for each model
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Model"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/models/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: Describe a model
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Model"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Create a table of factors, or replace it whole
      x-role: write
      parameters:
        - {name: default, in: query, description: The factor of an imp that has no row, schema: {type: number, minimum: 0, maximum: 1, default: 1}}
        - {name: force, in: query, description: Allows a file with no rows to empty the model, schema: {type: boolean}}
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        description: A factor column, and key columns from property, country, device_type, format, size, exchange, deal and hour_of_week
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Model"}
        "201": {$ref: "#/components/responses/Model"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Remove a model that no campaign names
      x-role: write
      responses:
        "200":
          description: It is gone
          content:
            application/json: {schema: {type: object, properties: {name: {type: string}, deleted: {const: true}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/models/{id}/rows:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: A model's rows, as they are stored
      x-role: read
      parameters:
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: A line for each row
          content:
            application/x-ndjson: {schema: {type: object, required: [factor], additionalProperties: {type: string}}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bidding:
    get:
      summary: Read the stop switches
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Bidding"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Turn one stop switch, which is a region's, an exchange's, or else the fleet's
      x-role: operate
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [{required: [enabled]}, {required: [drain, region]}]
              properties:
                enabled: {type: boolean}
                drain: {type: boolean, description: "In place of enabled. The region's bidders send their clients away, and still bid, until the region is started"}
                region: {type: [string, "null"]}
                exchange: {type: [string, "null"]}
      responses:
        "200": {$ref: "#/components/responses/Bidding"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      summary: The fleet as this ledger node sees it; answers without a leader
      x-role: read
      responses:
        "200":
          description: As of now
          content:
            application/json: {schema: {$ref: "#/components/schemas/Nodes"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/traffic:
    get:
      summary: Traffic, latency and no-bid reasons by region; answers without a leader
      x-role: read
      responses:
        "200":
          description: As of now
          content:
            application/json: {schema: {$ref: "#/components/schemas/FleetTraffic"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/members:
    get:
      summary: Each shard's members and leader, as this ledger node sees them; answers without a leader
      x-role: read
      parameters:
        - {name: node, in: query, description: Any other ledger node answers 503, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/vouch:
    post:
      summary: Let a restarted node rejoin although too few peers are up to check its log
      description: Vouching for an old copy of a disk can lose acknowledged wins. Any other node answers 503, an empty disk 412, and a node that has restarted since `start` 409.
      x-role: operate
      parameters:
        - {name: node, in: query, required: true, description: The ledger node that is called, schema: {type: string}}
        - {name: start, in: query, description: "As in the node's answer to GET /v1/ledger/members. It is required with an Idempotency-Key", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/add:
    post:
      summary: Give a listed ledger node a vote once it has caught up, in every shard; safe to repeat
      x-role: operate
      parameters:
        - {name: node, in: query, required: true, description: Its name, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/remove:
    post:
      summary: Take a ledger node's vote, in every shard; safe to repeat
      x-role: operate
      parameters:
        - {name: node, in: query, required: true, description: Its name, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/replace:
    post:
      summary: Give one ledger node's vote to another, in every shard; safe to repeat
      x-role: operate
      parameters:
        - {name: old, in: query, required: true, description: The member that leaves, schema: {type: string}}
        - {name: new, in: query, required: true, description: A running node in every ledger node's fleet file, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/upgrade:
    post:
      summary: Move every shard to the newest format, after which no node can go back to an earlier version; safe to repeat
      description: Answers 409, with their names, while a member does not answer, or a member or a live broker or bidder knows only an older format.
      x-role: operate
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/settle:
    post:
      summary: After a restore, charge the wins that it wrote off, up to the stated budgets or else those in force
      description: Safe to repeat. Each statement is on record in /v1/changes.
      x-role: operate
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                budgets:
                  type: array
                  items:
                    type: object
                    required: [campaign, day, budget]
                    properties:
                      campaign: {type: string}
                      day: {type: string, format: date}
                      budget: {$ref: "#/components/schemas/Dollars"}
                      total_budget: {$ref: "#/components/schemas/Dollars"}
      responses:
        "200":
          description: What was and is written off, and the days that still have such write-offs
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/lead:
    post:
      summary: Prefer a region for every shard's leader, or none; safe to repeat
      description: Answers once the preference is saved, and the leaders move within seconds if that region's nodes keep up. Answers 409 before `ledger upgrade`.
      x-role: operate
      parameters:
        - {name: region, in: query, description: A region with a member of the ledger, schema: {type: string}}
        - {name: any, in: query, description: "In place of region, ends the preference", schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/confirm-time:
    post:
      summary: Set the ledger's time by its nodes' clocks; safe to repeat
      description: Answers 409 if the clocks are behind that time and `back` is not set, or a shard is at a format before 7.
      x-role: operate
      parameters:
        - {name: back, in: query, description: Also accept clocks that are behind, schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Members"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/ledger/backup:
    get:
      summary: Download every shard's books and win log, for `tamberlane ledger restore`
      x-role: operate
      responses:
        "200":
          description: All that was acknowledged before the call
          content:
            application/zip: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      summary: This document
      security: []
      responses:
        "200":
          description: OpenAPI 3.1
          content:
            application/yaml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audiences:
    get:
      summary: List the audiences by id
      x-role: read
      parameters:
        - {name: after, in: query, description: The next of the page before, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema: {type: object, required: [audiences, next], properties: {next: {type: [string, "null"]}, audiences: {type: array, items: {$ref: "#/components/schemas/Audience"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audiences/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      summary: Read an audience
      x-role: read
      responses:
        "200":
          description: The audience
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Audience"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Make a live audience, or change how long its members stay. An uploaded list's id, or another advertiser, gets 409
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [advertiser, member_ttl]
              properties:
                advertiser: {type: string, description: Whose tokens may use it}
                member_ttl: {type: string, description: "How long a member stays after its last addition, from 10s to win_retention, such as 30d"}
      responses:
        "200":
          description: The audience as it now is, or that it has been removed since
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Audience"}, {type: object, required: [id, deleted]}]}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      summary: Remove an audience; campaigns that block it stop bidding for known users
      x-role: write
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      responses:
        "200":
          description: It is gone
          content:
            application/json:
              schema: {type: object, required: [id, deleted]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audiences/{id}/members:
    parameters:
      - $ref: "#/components/parameters/id"
    post:
      summary: Add up to 100,000 ids to a live audience, or renew them; if any line is invalid, nothing changes. It is safe to repeat
      x-role: write
      parameters:
        - {name: id_type, in: query, description: As for a whole list, schema: {type: string, enum: [device, user]}}
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      requestBody:
        content:
          text/plain: {schema: {type: string, description: One id a line}}
      responses:
        "200":
          description: The ids are saved. The answer shows the audience as it now is, or that it has been removed since
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Audience"}, {type: object, required: [id, deleted]}]}
        default: {$ref: "#/components/responses/Problem"}
    put:
      summary: Create an audience or replace its members; if any line is invalid, nothing changes. A live audience gets 409
      x-role: write
      parameters:
        - {name: ttl, in: query, description: "Empties it after this long, such as 30d", schema: {type: string}}
        - {name: id_type, in: query, description: "What the ids are, as only a device's letter case is ignored. Needed if an id has a capital letter and is no UUID or hex number", schema: {type: string, enum: [device, user]}}
        - {name: force, in: query, description: Allows the audience to shrink to a quarter of its members or fewer, schema: {type: boolean}}
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      requestBody:
        content:
          text/plain: {schema: {type: string, description: One id a line}}
      responses:
        "200":
          description: The list is saved. The answer shows the audience as it now is, or that it has been removed since
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Audience"}, {type: object, required: [id, deleted]}]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/users/{id}:
    parameters:
      - {name: id, in: path, required: true, description: The id as requests or lists give it, schema: {type: string}}
    delete:
      summary: Erase a user's counts and places in audiences, in every region
      x-role: write
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
        - $ref: "#/components/parameters/Tamberlane-Fence"
      responses:
        "200":
          description: The ledger and a profiles node have saved the erasure, whether or not anything was known
          content:
            application/json:
              schema: {type: object, required: [erased]}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    if_daily_budget: {name: if_daily_budget, in: query, description: "Writes only if this is its daily budget, or `none` if it has none", schema: {type: string}}
    if_total_budget: {name: if_total_budget, in: query, description: "Writes only if this is its total budget, or `none` if it has none", schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    If-Match: {name: If-Match, in: header, description: The ETag that was read; a stale one gets 412, schema: {type: string}}
    Idempotency-Key: {name: Idempotency-Key, in: header, description: A call that is repeated under the same key is applied once, schema: {type: string}}
    Tamberlane-Fence:
      name: Tamberlane-Fence
      in: header
      description: The Tamberlane-Position header of an earlier answer. The write gets 412 if it would loosen anything that was set since
      schema: {type: string}
    dry_run: {name: dry_run, in: query, description: Show the changes and make none, schema: {type: boolean}}
    refuse_overtaken:
      name: refuse_overtaken
      in: query
      description: Answer 412 if a patch or a row would change anything, and something that it names was set since the Tamberlane-Fence. The name and labels of an order or advertiser get 400
      schema: {type: boolean}
    refuse_steep_raises:
      name: refuse_steep_raises
      in: query
      description: Answer 409, and change nothing, if a budget, bid_cpm or fee would rise more than tenfold, or a total_budget or fee would go
      schema: {type: boolean}
    progress:
      name: progress
      in: query
      description: Once the rows are found valid, answer with lines of progress and then the tally or a problem
      schema: {type: boolean}
    format: {name: format, in: query, description: Takes the place of Accept, schema: {enum: [jsonl, csv]}}
    advertiser: {name: advertiser, in: query, schema: {type: string}}
    campaign: {name: campaign, in: query, schema: {$ref: "#/components/schemas/Id"}}
    from: {name: from, in: query, description: The first day, schema: {$ref: "#/components/schemas/Day"}}
    to: {name: to, in: query, description: "The last day, included", schema: {$ref: "#/components/schemas/Day"}}
  responses:
    Rates:
      description: The rates as they are stored
      content:
        application/json: {schema: {$ref: "#/components/schemas/Rates"}}
    Model:
      description: The model, whose version is its ETag
      content:
        application/json: {schema: {$ref: "#/components/schemas/Model"}}
    Members:
      description: This ledger node's own view
      content:
        application/json:
          schema:
            type: object
            required: [node, newest_format, reachable, shards]
            properties:
              node: {type: string}
              start: {type: string, description: "A random name of this run of the node, which a call to vouch for it sends back"}
              newest_format: {type: integer, description: The newest format that this node knows}
              reachable: {type: array, description: The other ledger nodes that answer this one, items: {type: string}}
              regions: {type: object, description: The region of each listed ledger node, additionalProperties: {type: string}}
              leader_region: {type: string, description: "Where `ledger lead` wants the leaders. Absent if anywhere"}
              shards:
                type: array
                items:
                  type: object
                  required: [shard, format, term, leader, applied_index, state, members]
                  properties:
                    shard: {type: integer}
                    format: {type: integer, description: "The format that the shard is at, or 0 until this replica has read an entry"}
                    term: {type: integer}
                    leader: {type: [string, "null"]}
                    applied_index: {type: integer}
                    state: {type: string, description: "ready, or what the replica waits for"}
                    time: {type: string, format: date-time, description: "The time by which the shard's days turn"}
                    clocks: {type: string, format: date-time, description: "What a majority of the ledger nodes' wall clocks show, if they agree"}
                    members: {type: array, items: {type: string}}
                    refilling: {type: array, description: "The nodes in reach, this one included, that are catching up or still fetch old wins", items: {type: string}}
    Problem:
      description: 400 invalid, 401 no valid token, 403 too low a role, 404 unknown, 412 stale, 413 too large, 415 wrong type, 503 try again
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Campaign:
      description: The campaign as stored
      headers:
        ETag: {description: Its version in quotation marks, schema: {type: string}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Campaign"}}
    Advertiser:
      description: The advertiser as stored
      headers:
        ETag: {description: Its version in quotation marks, schema: {type: string}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Advertiser"}}
    Order:
      description: The order as stored
      headers:
        ETag: {description: Its version in quotation marks, schema: {type: string}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Order"}}
    Written:
      description: The campaign as stored, with its ETag; or a dry run's tally
      content:
        application/json:
          schema: {oneOf: [{$ref: "#/components/schemas/Campaign"}, {$ref: "#/components/schemas/Tally"}]}
    Bulk:
      description: What changed
      content:
        application/json: {schema: {$ref: "#/components/schemas/Tally"}}
        application/x-ndjson:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Progress"
              - $ref: "#/components/schemas/Tally"
              - $ref: "#/components/schemas/Problem"
    Bidding:
      description: The switches; a bid needs all three of its switches on
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [enabled, stopped_regions, stopped_exchanges]
            properties:
              enabled: {type: boolean}
              stopped_regions: {type: array, items: {type: string}}
              stopped_exchanges: {type: array, items: {type: string}}
              drained_regions: {type: array, items: {type: string}, description: Absent if there is none}
              shards_differ: {const: true, description: "Some shards lack one of these stops, so turn that switch again"}
  schemas:
    Id: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._~:-]{0,63}$"}
    Model:
      type: object
      additionalProperties: false
      required: [name, version, columns, default, rows, stored_bytes]
      properties:
        name: {$ref: "#/components/schemas/Id"}
        version: {type: integer}
        columns: {type: array, items: {type: string}}
        default: {type: string}
        rows: {type: integer}
        stored_bytes: {type: integer}
    Day: {type: string, format: date}
    Time: {type: string, format: date-time}
    Status: {enum: [active, paused, archived]}
    Dollars: {type: string, pattern: "^[0-9]+\\.[0-9]{2,9}$", description: Exact US dollars}
    SignedDollars: {type: string, pattern: "^-?[0-9]+\\.[0-9]{2,9}$", description: "Exact US dollars, which are below zero only where an earlier amount is corrected"}
    GivenDollars: {type: [string, number], description: "US dollars, read from a number or a string and written as a string"}
    Count: {type: integer, minimum: 0}
    Names: {type: array, maxItems: 100000, items: {type: string, maxLength: 765}}
    Segments:
      type: array
      maxItems: 100000
      items:
        oneOf:
          - {type: string, maxLength: 765}
          - type: object
            additionalProperties: false
            required: [provider, id]
            properties:
              provider: {type: string, maxLength: 765}
              id: {type: string, maxLength: 765}
    Codes: {type: array, maxItems: 100, items: {type: integer, minimum: 1}}
    Campaign:
      type: object
      additionalProperties: false
      required: [advertiser, daily_budget, bid_cpm, creatives]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        version: {type: integer, minimum: 0, description: "In a write, the version that was read"}
        advertiser: {type: string, maxLength: 765, description: Never changes}
        order: {$ref: "#/components/schemas/Id", description: "An order of its advertiser, which can be set once"}
        name: {type: string, maxLength: 765}
        labels: {$ref: "#/components/schemas/Labels"}
        frequency_caps: {$ref: "#/components/schemas/FrequencyCaps"}
        unknown_users: {enum: [skip, bid], default: skip, description: What its caps and blocked audiences do with a request that has no usable id}
        status: {$ref: "#/components/schemas/Status", default: active}
        daily_budget: {$ref: "#/components/schemas/GivenDollars"}
        total_budget: {$ref: "#/components/schemas/GivenDollars"}
        bid_cpm: {$ref: "#/components/schemas/GivenDollars", description: The most that it ever bids}
        bid_strategy: {enum: [fixed, lowest_cost], default: fixed}
        min_bid_cpm: {$ref: "#/components/schemas/GivenDollars", description: "The lowest paced price, before any factors"}
        fee_percent: {type: [string, number], description: "The platform's margin, from 0 to 500 percent of the media cost, with two decimals. A token that is limited to advertisers neither sees nor names it"}
        fee_cpm: {$ref: "#/components/schemas/GivenDollars", description: "A fee for a thousand billed impressions, from 0 to 1,000 with four decimals. A token that is limited to advertisers neither sees nor names it"}
        bid_model: {$ref: "#/components/schemas/Id"}
        bid_modifiers:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [targeting, factor]
            properties:
              targeting: {$ref: "#/components/schemas/Targeting"}
              factor: {type: [string, number], description: From 0 to 1}
        pacing: {enum: [even, asap, flight], default: even, description: flight needs total_budget and end_time}
        time_zone: {type: string, default: UTC}
        start_time: {$ref: "#/components/schemas/Time"}
        end_time: {$ref: "#/components/schemas/Time"}
        targeting: {$ref: "#/components/schemas/Targeting"}
        seats: {type: [object, "null"], additionalProperties: {type: [string, integer, "null"]}, description: By exchange}
        creatives: {type: array, minItems: 1, maxItems: 100, items: {$ref: "#/components/schemas/Creative"}}
        warnings: {$ref: "#/components/schemas/Warnings", readOnly: true}
    Labels: {type: array, description: "Each has at most 255 characters, not counting combining marks. So has any other name", maxItems: 20, items: {type: string, maxLength: 765}}
    Advertiser:
      type: object
      additionalProperties: false
      properties:
        id: {type: string, maxLength: 765}
        version: {type: integer, minimum: 0, description: "In a write, the version that was read"}
        name: {type: string, maxLength: 765}
        labels: {$ref: "#/components/schemas/Labels"}
        frequency_caps: {$ref: "#/components/schemas/FrequencyCaps"}
        status: {$ref: "#/components/schemas/Status", default: active}
        daily_budget: {$ref: "#/components/schemas/GivenDollars"}
        total_budget: {$ref: "#/components/schemas/GivenDollars"}
        time_zone: {type: string, default: UTC, description: "With a daily budget, that of all its campaigns"}
    Order:
      type: object
      additionalProperties: false
      required: [advertiser]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        version: {type: integer, minimum: 0, description: "In a write, the version that was read"}
        name: {type: string, maxLength: 765}
        labels: {$ref: "#/components/schemas/Labels"}
        frequency_caps: {$ref: "#/components/schemas/FrequencyCaps"}
        status: {$ref: "#/components/schemas/Status", default: active}
        daily_budget: {$ref: "#/components/schemas/GivenDollars"}
        total_budget: {$ref: "#/components/schemas/GivenDollars"}
        time_zone: {type: string, default: UTC, description: "With a daily budget, that of all its campaigns"}
        advertiser: {type: string, maxLength: 765, description: Never changes}
        start_time: {$ref: "#/components/schemas/Time"}
        end_time: {$ref: "#/components/schemas/Time"}
    Warnings:
      type: array
      description: The first 100 parts of a campaign that can't do what they seem to say; a write ignores this field
      items:
        type: object
        additionalProperties: false
        required: [field, detail]
        properties:
          field: {type: string}
          detail: {type: string}
    Targeting:
      type: object
      description: Lists are ANDed, the values in a list are ORed, and an absent or empty list restricts nothing
      additionalProperties: false
      properties:
        countries: {$ref: "#/components/schemas/Names"}
        blocked_countries: {$ref: "#/components/schemas/Names"}
        regions: {$ref: "#/components/schemas/Names"}
        cities: {$ref: "#/components/schemas/Names"}
        device_types:
          type: array
          items: {enum: [mobile, computer, tv, phone, tablet, connected_device, set_top_box, out_of_home]}
        operating_systems: {$ref: "#/components/schemas/Names"}
        properties: {$ref: "#/components/schemas/Names"}
        blocked_properties: {$ref: "#/components/schemas/Names"}
        categories: {$ref: "#/components/schemas/Names"}
        blocked_categories: {$ref: "#/components/schemas/Names"}
        segments: {$ref: "#/components/schemas/Segments"}
        blocked_segments: {$ref: "#/components/schemas/Segments"}
        audiences: {type: array, maxItems: 100, items: {type: string}, description: Not in a bid modifier}
        blocked_audiences: {type: array, maxItems: 100, items: {type: string}, description: Not in a bid modifier}
        exchanges: {$ref: "#/components/schemas/Names"}
        deals: {$ref: "#/components/schemas/Names"}
        hours_of_week: {type: array, items: {type: integer, minimum: 0, maximum: 167}}
    Creative:
      type: object
      additionalProperties: false
      required: [id, type, domain]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        type: {enum: [banner, video, audio, native]}
        domain: {type: string}
        categories: {type: array, maxItems: 100, items: {type: string}}
        category_taxonomy: {type: integer, default: 1}
        attributes: {$ref: "#/components/schemas/Codes"}
        secure: {type: boolean, default: true}
        language: {type: string, pattern: "^[A-Za-z]{2}$"}
        app_bundle: {type: string}
        markup: {type: string, maxLength: 65536, description: "Required for banner, and for video and audio without vast_url"}
        vast_url: {type: string, description: In place of a video's or audio spot's markup}
        click_url: {type: string, description: Where the click macros lead}
        click_domains: {type: array, maxItems: 20, items: {type: string}, description: "Where the click prefix may lead, beside the domain"}
        preview_url: {type: string, description: Sent as iurl}
        full_crid: {type: boolean, description: "Set by an edit of mimes, bitrate, linear, secure or banner_type, which its crid then covers"}
        weight: {type: integer, minimum: 1, maximum: 1000000, default: 1}
        exchanges: {$ref: "#/components/schemas/Registrations"}
        dsa:
          type: object
          additionalProperties: false
          required: [paid]
          properties:
            behalf: {type: string, maxLength: 100}
            paid: {type: string, maxLength: 100}
            renders: {type: boolean, default: false}
        sizes: {type: array, maxItems: 100, items: {type: string, pattern: "^[0-9]+[xX][0-9]+$"}, description: Required for banner}
        mimes: {type: array, maxItems: 100, items: {type: string}, description: Required for video and audio}
        apis: {$ref: "#/components/schemas/Codes"}
        banner_type: {type: integer, minimum: 1, maximum: 4}
        duration: {type: integer, minimum: 1, description: Seconds; required for video and audio}
        protocol: {type: integer, minimum: 1, description: Required for video and audio}
        bitrate: {type: integer, minimum: 1, description: Kilobits a second}
        linear: {type: boolean, default: true}
        skippable: {type: boolean, default: false}
        assets: {type: array, minItems: 1, maxItems: 100, items: {$ref: "#/components/schemas/Asset"}, description: Required for native}
        link: {type: string}
        impression_trackers: {type: array, maxItems: 100, items: {type: string}}
    Rates:
      type: object
      additionalProperties: false
      required: [rates]
      properties:
        rates: {type: object, maxProperties: 200, additionalProperties: {type: [string, number]}, description: Dollars for one unit of each currency}
        version: {type: integer}
        stale: {type: boolean, readOnly: true}
        set_time: {$ref: "#/components/schemas/Time", readOnly: true}
        expiry_time: {$ref: "#/components/schemas/Time", readOnly: true}
    Registrations:
      type: object
      description: By exchange
      additionalProperties:
        type: object
        additionalProperties: false
        properties:
          status: {enum: [pending, approved, rejected], default: pending}
          adid: {type: [string, integer]}
          ext: {type: object}
          reset_by: {type: string, description: Marks a change of the ad. Send it back with the new verdict}
    Asset:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {enum: [title, image, data]}
        text: {type: string, maxLength: 2000, description: Required for title and data}
        data_type: {type: integer, description: Required for data}
        image_type: {type: integer, default: 3}
        url: {type: string, description: Required for image}
        width: {type: integer, description: Required for image}
        height: {type: integer, description: Required for image}
    Page:
      type: object
      additionalProperties: false
      required: [campaigns, next]
      properties:
        campaigns: {type: array, items: {$ref: "#/components/schemas/Campaign"}}
        next: {type: [string, "null"], description: Pass it as after; null on the last page}
    Tally:
      type: object
      additionalProperties: false
      required: [dry_run, created, updated, unchanged]
      properties:
        dry_run: {type: boolean}
        created: {$ref: "#/components/schemas/Count"}
        updated: {$ref: "#/components/schemas/Count"}
        unchanged: {$ref: "#/components/schemas/Count"}
        changes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, action]
            properties:
              id: {$ref: "#/components/schemas/Id"}
              action: {enum: [create, update]}
              terms: {type: object, description: "A new campaign's advertiser, order, status, budgets, bid, pacing, zone and flight"}
              fields: {type: object, additionalProperties: {type: object, required: [from, to]}}
    Progress:
      type: object
      additionalProperties: false
      required: [rows_done, rows]
      properties:
        rows_done: {$ref: "#/components/schemas/Count"}
        rows: {$ref: "#/components/schemas/Count"}
    Spend:
      type: object
      description: A group has its own key in place of campaign and advertiser; an exchange has no budget, limit, held or refused amounts. With time_zone, by creative or by hour, no line has those or final, and each has cost
      additionalProperties: false
      required: [charged, written_off, wins, late_wins]
      properties:
        campaign: {$ref: "#/components/schemas/Id"}
        advertiser: {type: string}
        exchange: {type: string}
        day: {$ref: "#/components/schemas/Day"}
        order: {type: [string, "null"], description: Null for the campaigns that have none}
        total_budget: {oneOf: [{$ref: "#/components/schemas/Dollars"}, {type: "null"}], description: Of one advertiser or order}
        total_charged: {$ref: "#/components/schemas/Dollars", description: "Of one advertiser or order, over all days"}
        total_held: {$ref: "#/components/schemas/Dollars", description: The same}
        month: {type: string, pattern: "^[0-9]{4}-[0-9]{2}$", description: In place of day}
        creative: {type: [string, "null"], description: Null for events of a creative that a restore lost}
        hour: {type: string, format: date-time, description: "Its start, in UTC or in time_zone"}
        clicks: {$ref: "#/components/schemas/Count"}
        conversions: {$ref: "#/components/schemas/Count"}
        conversion_value: {$ref: "#/components/schemas/Dollars"}
        cost: {$ref: "#/components/schemas/Dollars", description: What the exchanges bill. A token that is limited to advertisers does not see it}
        fees: {$ref: "#/components/schemas/SignedDollars", description: The part of charged that is fees. A token that is limited to advertisers does not see it}
        budget: {$ref: "#/components/schemas/Dollars", description: What was asked for}
        limit: {oneOf: [{$ref: "#/components/schemas/Dollars"}, {type: "null"}], description: "What is in force. Null for a group's month whose days have expired, if they are needed to tell it"}
        held: {$ref: "#/components/schemas/Dollars", description: "Leased out, or awaiting an outcome"}
        held_long: {$ref: "#/components/schemas/Dollars", description: The part of that which is for billing windows longer than the win window}
        charged: {$ref: "#/components/schemas/Dollars"}
        charged_earlier: {$ref: "#/components/schemas/SignedDollars", description: "The part of that which is for wins of earlier, final days"}
        written_off: {$ref: "#/components/schemas/Dollars"}
        written_off_above_bid: {$ref: "#/components/schemas/Dollars"}
        written_off_after_loss: {$ref: "#/components/schemas/Dollars"}
        written_off_after_window: {$ref: "#/components/schemas/Dollars"}
        written_off_restore: {$ref: "#/components/schemas/Dollars"}
        wins: {$ref: "#/components/schemas/Count"}
        late_wins: {$ref: "#/components/schemas/Count"}
        final: {type: boolean, description: The line can no longer change}
        refused: {$ref: "#/components/schemas/Dollars", description: "Wins that got 410, and count against this day's budget and the total budget"}
        refused_earlier: {$ref: "#/components/schemas/SignedDollars", description: "Wins that got 410 and that their own, final day had room for. They count against the total budget"}
    Event:
      type: object
      additionalProperties: false
      required: [event, bid_id, campaign, creative, exchange, time, value, day, cursor]
      properties:
        event: {enum: [click, conversion]}
        bid_id: {type: string}
        campaign: {$ref: "#/components/schemas/Id"}
        creative: {type: [string, "null"], description: Null if a restore lost it}
        exchange: {type: string}
        time: {type: string, format: date-time, description: When the ledger counted it}
        value: {$ref: "#/components/schemas/Dollars", description: Zero for a click}
        day: {$ref: "#/components/schemas/Day"}
        cursor: {type: string}
    Win:
      type: object
      additionalProperties: false
      required: [bid_id, campaign, creative, day, exchange, request_id, imp_id, bid_time, notice_time, charged, written_off, flags, cursor]
      description: "Each has cost, exchange_cost and fees, unless the token is limited to advertisers"
      properties:
        exchange_cost: {type: string, description: The cost in the currency that was bid in}
        exchange_currency: {type: string}
        bid_id: {type: string}
        campaign: {$ref: "#/components/schemas/Id"}
        creative: {type: string}
        day: {$ref: "#/components/schemas/Day"}
        exchange: {type: string}
        request_id: {type: string}
        imp_id: {type: string}
        bid_time: {$ref: "#/components/schemas/Time"}
        notice_time: {$ref: "#/components/schemas/Time"}
        cost: {$ref: "#/components/schemas/SignedDollars", description: charged - fees + written_off}
        fees: {$ref: "#/components/schemas/SignedDollars", description: The part of charged that is fees}
        charged: {$ref: "#/components/schemas/SignedDollars"}
        written_off: {$ref: "#/components/schemas/SignedDollars"}
        flags: {type: array, items: {type: string}}
        cursor: {type: string, description: "Pass it as after, at any node, to go on from the next line"}
    FrequencyCaps:
      type: array
      maxItems: 8
      items:
        type: object
        additionalProperties: false
        required: [impressions, per]
        properties:
          impressions: {type: integer, minimum: 1, maximum: 1000}
          per: {type: string, pattern: "^[0-9]+[smhd]$", description: A rolling time from 10s to 30d and no longer than win_retention}
    Audience:
      type: object
      additionalProperties: false
      required: [id, version, members, ready, uploaded_at, waiting_for]
      properties:
        id: {type: string}
        version: {type: integer, description: Its ETag}
        members: {$ref: "#/components/schemas/Count", description: "For a live audience, an estimate once it has had over 256"}
        advertiser: {type: string, description: Only a live audience has this and the next three}
        member_ttl: {type: string}
        additions: {$ref: "#/components/schemas/Count", description: "Since it was made, with renewals"}
        pixel_url: {type: string, description: A GET adds the browser's user}
        ready: {type: boolean, description: Whether this list is in force in every region that has a profiles node}
        uploaded_at: {$ref: "#/components/schemas/Time"}
        waiting_for: {type: array, items: {type: string}, description: The regions where it is not}
        expires_in_seconds: {$ref: "#/components/schemas/Count"}
        warning: {type: string}
    Stages:
      type: object
      description: Impressions. matched is the sum of the rest, of which only bid is exact
      required: [matched, inactive, unknown_user, no_profile, capped, outbid, paced, out_of_money, bid]
      properties:
        matched: {$ref: "#/components/schemas/Count"}
        inactive: {$ref: "#/components/schemas/Count"}
        unknown_user: {$ref: "#/components/schemas/Count"}
        no_profile: {$ref: "#/components/schemas/Count"}
        capped: {$ref: "#/components/schemas/Count"}
        outbid: {$ref: "#/components/schemas/Count"}
        paced: {$ref: "#/components/schemas/Count"}
        out_of_money: {$ref: "#/components/schemas/Count"}
        bid: {$ref: "#/components/schemas/Count"}
    Funnel:
      allOf: [{$ref: "#/components/schemas/Stages"}]
      unevaluatedProperties: false
      required: [campaign, day, state, summary, problems, unknown_regions, since, complete, won, recent]
      properties:
        held_long: {$ref: "#/components/schemas/Dollars", description: "What is leased or bid today for billing windows longer than the win window"}
        campaign: {$ref: "#/components/schemas/Id"}
        day: {$ref: "#/components/schemas/Day"}
        state: {enum: [bidding, not_bidding, unknown], description: In the last few seconds}
        summary: {type: string}
        unknown_regions: {$ref: "#/components/schemas/UnknownRegions"}
        complete: {type: boolean, description: "False if this node has missed a region's counts at any time since `since`"}
        problems:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [code, detail]
            properties:
              code:
                enum: [paused, archived, not_started, ended, outside_hours, shown_too_late, budget_too_small, total_budget_spent,
                  daily_budget_spent, budget_written_off, budget_held, wrong_date, restored, unconfirmed_time, unusable_list, all_blocked, unknown_exchanges, no_profiles, unknown_audience, expired_audience, not_approved, no_rate, unknown_model, stopped, no_bidders,
                  order_paused, order_archived, order_not_started, order_ended, order_daily_budget_spent, order_total_budget_spent, order_budget_held, order_other_time_zone,
                  advertiser_paused, advertiser_archived, advertiser_daily_budget_spent, advertiser_total_budget_spent, advertiser_budget_held, advertiser_other_time_zone]
              detail: {type: string}
        since: {$ref: "#/components/schemas/Time", description: "The start of its day, or of this node if that is later"}
        warnings: {$ref: "#/components/schemas/Warnings"}
        shortfall: {$ref: "#/components/schemas/Shortfall"}
        binding_budget:
          type: object
          description: Of the campaign's, its order's and its advertiser's budgets, the one with least left
          additionalProperties: false
          required: [of, id, field, amount, left]
          properties:
            of: {enum: [campaign, order, advertiser]}
            id: {type: string}
            field: {enum: [daily_budget, total_budget]}
            amount: {$ref: "#/components/schemas/Dollars"}
            left: {$ref: "#/components/schemas/Dollars", description: What can still be bid}
        time_zone_edition: {type: string, description: "Of the rules by which its days turn, such as 2026f"}
        won: {$ref: "#/components/schemas/Count", description: All of the day's wins}
        recent: {$ref: "#/components/schemas/Stages", description: The last one to two minutes}
    Shortfall:
      type: object
      description: Present if an active campaign is heading for less than 98% of its budget
      additionalProperties: false
      required: [period, budget, heading_for, cause, detail]
      properties:
        period: {enum: [day, flight], description: "A campaign with flight pacing is judged by its total budget, and so is one whose days can't take that"}
        budget: {$ref: "#/components/schemas/Dollars"}
        heading_for: {$ref: "#/components/schemas/Dollars"}
        cause: {enum: [few_wins, held_bids, daily_budget, order, advertiser]}
        detail: {type: string}
    MoneyNow:
      type: object
      additionalProperties: false
      required: [campaign, day, time, day_start, day_end, budget, charged, written_off, awaiting_outcome, leased, free, refused, refused_earlier, charged_all_days, plan]
      properties:
        campaign: {$ref: "#/components/schemas/Id"}
        day: {$ref: "#/components/schemas/Day"}
        time: {$ref: "#/components/schemas/Time"}
        day_start: {$ref: "#/components/schemas/Time"}
        day_end: {$ref: "#/components/schemas/Time"}
        day_time_zone: {type: string, description: "The zone of today's hours, which is the old one until a move applies"}
        budget: {$ref: "#/components/schemas/Dollars"}
        charged: {$ref: "#/components/schemas/Dollars"}
        awaiting_outcome: {$ref: "#/components/schemas/Dollars"}
        held_long: {$ref: "#/components/schemas/Dollars", description: "What is leased or bid today for billing windows longer than the win window"}
        written_off: {$ref: "#/components/schemas/SignedDollars", description: What today's wins cost beyond their charges}
        leased: {type: object, description: By region, additionalProperties: {$ref: "#/components/schemas/Dollars"}}
        free: {$ref: "#/components/schemas/Dollars"}
        own_free: {$ref: "#/components/schemas/Dollars", description: What would be free but for its order and advertiser}
        refused: {$ref: "#/components/schemas/Dollars", description: "Wins that got 410, and count against this day's budget and the total budget"}
        refused_earlier: {$ref: "#/components/schemas/SignedDollars", description: "Wins that got 410 and that their own, final day had room for. They count against the total budget"}
        charged_all_days: {$ref: "#/components/schemas/Dollars"}
        paced_cpm: {$ref: "#/components/schemas/Dollars", description: "Its price now, before any factors"}
        paid_cpm: {$ref: "#/components/schemas/SignedDollars", description: "Today's charges for a thousand wins, if it has any"}
        shortfall: {$ref: "#/components/schemas/Shortfall"}
        planned: {$ref: "#/components/schemas/Dollars", description: What the plan has by now}
        plan:
          type: array
          description: Empty if pacing is asap
          items:
            type: object
            additionalProperties: false
            required: [time, planned]
            properties:
              time: {$ref: "#/components/schemas/Time"}
              planned: {$ref: "#/components/schemas/Dollars"}
    Found:
      type: object
      description: The amounts are sums over all that were found
      additionalProperties: false
      required: [found, matched, others, budget, charged, held, campaigns]
      properties:
        found: {$ref: "#/components/schemas/Count"}
        matched: {enum: [advertiser, id, part], description: What the text was taken for}
        others: {$ref: "#/components/schemas/Count", description: How many more `match=part` would find}
        unjudged: {type: integer, description: "Active campaigns that `underspending` left out for their smaller budgets"}
        budget: {$ref: "#/components/schemas/Dollars"}
        archived_budget: {$ref: "#/components/schemas/Dollars", description: The part of `budget` that is archived campaigns'}
        charged: {$ref: "#/components/schemas/Dollars"}
        held: {$ref: "#/components/schemas/Dollars"}
        campaigns:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, advertiser, status, pacing, bid_cpm, budget, charged, held]
            properties:
              id: {$ref: "#/components/schemas/Id"}
              advertiser: {type: string}
              status: {$ref: "#/components/schemas/Status"}
              name: {type: string}
              ended: {type: boolean, description: Its end_time has passed}
              pacing: {enum: [even, asap, flight]}
              bid_cpm: {$ref: "#/components/schemas/Dollars"}
              budget: {$ref: "#/components/schemas/Dollars"}
              charged: {$ref: "#/components/schemas/Dollars"}
              held: {$ref: "#/components/schemas/Dollars"}
    Nodes:
      type: object
      additionalProperties: false
      required: [seen_from, cut_off, regions, nodes]
      properties:
        seen_from: {type: string}
        cut_off: {type: boolean, description: This node can't reach a majority of the ledger nodes}
        regions:
          type: object
          additionalProperties:
            type: object
            additionalProperties: false
            required: [state, detail]
            properties:
              state: {enum: [healthy, degraded, drained, stopped, not_bidding, unknown]}
              detail: {type: string}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, role, region, state]
            properties:
              name: {type: string}
              role: {enum: [ledger, broker, bidder, profiles]}
              region: {type: string}
              state:
                enum: [ready, unready, drained, left, up, silent, unknown]
                description: "`drained` is a bidder that is unready only for its region's drain, and `left` one that was told to stop and has. `up` is another ledger node that answers this one. A node that is cut off says `unknown` for `silent`"
              version: {type: string, description: "Of its build, if it says"}
              problems: {type: array, items: {type: string}}
              silent_seconds: {$ref: "#/components/schemas/Count"}
              leads_shards: {type: array, items: {$ref: "#/components/schemas/Count"}}
              traffic: {$ref: "#/components/schemas/Traffic"}
    FleetTraffic:
      type: object
      additionalProperties: false
      required: [fleet, unknown_regions, regions]
      properties:
        fleet: {$ref: "#/components/schemas/Traffic", description: The sum of the regions that are known}
        unknown_regions: {$ref: "#/components/schemas/UnknownRegions"}
        regions: {type: object, additionalProperties: {$ref: "#/components/schemas/Traffic"}}
    UnknownRegions: {type: array, items: {type: string}, description: The regions whose bidders this node can't hear}
    Traffic:
      type: object
      description: Counts are for one second. A figure that this node does not know is null
      additionalProperties: false
      required: [requests, bids, wins, p50_ms, p99_ms, no_bids]
      properties:
        requests: {type: [integer, "null"]}
        bids: {type: [integer, "null"]}
        wins: {type: [integer, "null"], description: "Win notices saved, repeats included"}
        p50_ms: {type: [number, "null"]}
        p99_ms: {type: [number, "null"]}
        no_bids: {type: object, description: By reason, additionalProperties: {$ref: "#/components/schemas/Count"}}
        history:
          type: object
          description: A value for each of the last 120 seconds, oldest first
          required: [requests, bids, wins, p99_ms]
          additionalProperties: {type: array, items: {type: [number, "null"]}}
    RefusedNotices:
      type: object
      additionalProperties: false
      required: [exchange, day, notices]
      properties:
        exchange: {type: string}
        day: {$ref: "#/components/schemas/Day"}
        notices: {$ref: "#/components/schemas/Count"}
    FieldChange:
      type: object
      additionalProperties: false
      required: [campaign, version, time, actor, day, field]
      properties:
        campaign: {type: string}
        version: {type: integer, description: The campaign's version after the change}
        time: {type: string, format: date-time}
        actor: {type: string, description: The name of the token used}
        day: {type: string, format: date}
        field: {type: string, description: "Such as bid_cpm or targeting.countries. A creation shows as id, and its budgets"}
        previous: {type: [string, "null"], description: A list is given as JSON text}
        value: {type: [string, "null"]}
    BudgetChange:
      type: object
      additionalProperties: false
      required: [campaign, version, time, actor, day, daily_budget, previous_daily_budget, total_budget, previous_total_budget]
      properties:
        campaign: {type: string, description: "A campaign's id, or orders/ID or advertisers/ID"}
        version: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string, description: The name of the token}
        day: {$ref: "#/components/schemas/Day", description: The first day to which it applied}
        daily_budget: {$ref: "#/components/schemas/Dollars"}
        previous_daily_budget: {type: [string, "null"]}
        total_budget: {type: [string, "null"]}
        previous_total_budget: {type: [string, "null"]}
    Problem:
      type: object
      description: RFC 9457
      additionalProperties: false
      required: [type, title, status, detail]
      properties:
        row: {type: integer, description: "Of a model's file, whose header is row 1"}
        line: {type: integer, description: Of a list of ids}
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        field: {type: string, description: "The field, parameter or header at fault"}
        current_version: {type: integer}
        current_status: {$ref: "#/components/schemas/Status"}
        rows_done: {type: integer, description: Rows known to be in force when a bulk edit failed midway}
        error_count: {type: integer}
        errors:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [row, detail]
            properties:
              row: {type: integer}
              column: {type: string}
              id: {type: string}
              field: {type: string}
              detail: {type: string}

package org.tamberlane.admin.users;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.token.PixelNames;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.ProfilesConfig;
import org.tamberlane.node.config.Secret;

/**
 * An audience as the API shows it.
 *
 * @param shard the first
 */
record AudienceView(Shard shard, StoreBoard stores, Supplier<FleetConfig> fleet) {
    /** As it is after a write, which another may have followed. */
    void sendLatest(Call call) throws IOException {
        Optional<ObjectNode> now = describe(call.id())
                .filter(json ->
                        call.advertisers().includes(json.path("advertiser").asText()));
        if (now.isPresent()) {
            send(call, now.get());
        } else {
            sendDeleted(call);
        }
    }

    static void send(Call call, ObjectNode audience) throws IOException {
        call.reply().header("ETag", "\"" + audience.get("version") + "\"");
        call.reply().json(200, audience);
    }

    static void sendDeleted(Call call) throws IOException {
        call.reply()
                .json(200, Json.MAPPER.createObjectNode().put("id", call.id()).put("deleted", true));
    }

    /** In one look at the books, since a replacement drops the list. */
    Optional<ObjectNode> describe(String id) {
        return shard.read(books -> books.state().users().audience(id).map(audience -> {
            long epoch = books.state()
                    .users()
                    .storeEpoch(books.state().epochs().getLast().tag(), audience.fingerprint());
            List<String> waiting = fleet.get().profiles().stream()
                    .map(ProfilesConfig::region)
                    .filter(region -> !stores.has(region, epoch, audience.serial())
                            || books.state().users().copies().isAwaited(region))
                    .toList();
            Secret key = fleet.get().userKey();
            long ownKey = key == null ? 0 : new UserHasher(key.text()).fingerprint();
            boolean isOfOtherKey = books.state().users().keyVotes().agreed().orElse(ownKey) != audience.fingerprint();
            ObjectNode json = Json.MAPPER
                    .createObjectNode()
                    .put("id", audience.id())
                    .put("version", audience.version())
                    .put("members", books.state().users().membersOf(audience.listInForce()))
                    .put(
                            "ready",
                            waiting.isEmpty()
                                    && !isOfOtherKey
                                    && !fleet.get().profiles().isEmpty())
                    .put(
                            "uploaded_at",
                            Instant.ofEpochMilli(audience.uploadedWallMillis()).toString());
            waiting.forEach(json.putArray("waiting_for")::add);
            if (audience.expiresMillis() != Audience.NEVER) {
                long leftMillis =
                        audience.expiresMillis() - books.state().timeline().ledgerMillis();
                if (audience.endsWallMillis() != 0) {
                    leftMillis = Math.min(
                            leftMillis,
                            audience.endsWallMillis()
                                    - books.state().timeline().wallClock().nowMillis());
                }
                json.put("expires_in_seconds", Math.max(0, Math.ceilDiv(leftMillis, 1_000)));
            }
            books.state()
                    .users()
                    .liveListOf(id)
                    .ifPresent(live -> addLive(live, books.state().timeline().wallMillis(), json));
            if (waiting.stream().anyMatch(books.state().users().copies()::isAwaited)) {
                json.put(
                        "warning",
                        "the restored ledger may lack erasures, so no campaign targets a list until each region's profiles node "
                                + "runs on its data folder from before the restore, or with --accept-loss");
            }
            String remedy = books.state().users().liveListOf(id).isPresent()
                    ? "PUT it again, which empties it, and use its new pixel_url"
                    : "upload it again";
            return isOfOtherKey ? json.put("warning", "it was hashed under another user key, so " + remedy) : json;
        }));
    }

    private void addLive(LiveList live, long wallMillis, ObjectNode json) {
        json.put("members", live.members(wallMillis))
                .put("advertiser", live.advertiser())
                .put("member_ttl", textOf(live.ttlMillis() / 1_000))
                .put("additions", live.additions());
        Secret key = fleet.get().userKey();
        if (key != null) {
            String bidders = fleet.get().regions().getFirst().noticeUrl();
            json.put(
                    "pixel_url", bidders + "/" + PixelNames.KIND + "/" + new PixelNames(key.text()).sign(live.pixel()));
        }
        List<String> lacking = stores.regionsWith(shortage -> shortage.lacking().contains(live.list()));
        if (!lacking.isEmpty()) {
            json.put(
                    "warning",
                    "the store of " + String.join(", ", lacking)
                            + " had no room for some of its members, so campaigns that block it do not bid there. "
                            + "Give that store more memory, and have it rebuilt");
        }
        if (live.mayLackMembers(wallMillis)) {
            json.put(
                    "warning",
                    "its pixel has passed the fleet's daily limit, or a bidder has lost additions, so it lacks members, and campaigns that block it do not bid. "
                            + "PUT it again to accept that loss");
        }
    }

    /** In the largest unit that is exact. */
    private static String textOf(long seconds) {
        if (seconds % 3_600 == 0) {
            return seconds % 86_400 == 0 ? seconds / 86_400 + "d" : seconds / 3_600 + "h";
        }
        return seconds % 60 == 0 ? seconds / 60 + "m" : seconds + "s";
    }
}

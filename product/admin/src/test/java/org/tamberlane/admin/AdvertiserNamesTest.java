package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.admin.TestApi.lines;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.GroupCommand;

/** A name that looks like another's would spend outside that advertiser's balance. */
class AdvertiserNamesTest extends ApiTest {
    private int nextNumber;

    @ParameterizedTest
    @ValueSource(strings = {"advertisers/acme", "orders/spring", "campaigns/sale"})
    void aNameInAnotherCaseIsRefusedWhateverHasTheStoredOne(String holder) {
        String body = holder.startsWith("campaigns")
                ? campaign("sale").toString()
                : holder.startsWith("orders") ? "{\"advertiser\": \"acme\"}" : "{}";
        api.call("PUT", "/v1/" + holder, body).expect(201);

        assertThat(api.put(campaign("a").put("advertiser", "Acme")).expect(400).text("detail"))
                .isEqualTo("advertiser differs only in letter case from the advertiser 'acme'");
        api.shards.forEach(MemoryShard::restart);
        api.call("PUT", "/v1/orders/b", "{\"advertiser\": \"ACME\"}").expect(400);
        assertThat(api.call("PUT", "/v1/advertisers/acmE", "{}").expect(400).text("field"))
                .isEqualTo("id");
        api.bulk("POST", "", campaign("c").put("advertiser", "aCme").toString()).expect(400);
        api.put(campaign("a")).expect(201);
    }

    @ParameterizedTest
    @ValueSource(ints = {0x200B, 0x200D, 0xFEFF, 0xAD, 0x202E, 0x202F, 0x3164, 0xFE0F, 0xE0041, 0xE000})
    void soIsOneWithACharacterThatCannotBeSeen(int character) {
        var refusal = api.put(campaign("a").put("advertiser", "ac" + Character.toString(character) + "me"));

        assertThat(refusal.expect(400).text("detail")).endsWith("U+%04X".formatted(character));
    }

    @Test
    void soIsOneWithTwoSpacesInARow() {
        api.put(campaign("a").put("advertiser", "Acme Inc")).expect(201);

        assertThat(api.put(campaign("b").put("advertiser", "Acme  Inc"))
                        .expect(400)
                        .text("detail"))
                .contains("two spaces");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Müller & Söhne (EU) GmbH", "株式会社アクメ", "शिक्षा", "3M™ / 2"})
    void aNameInAnyScriptIsTaken(String name) {
        api.put(campaign("a").put("advertiser", name)).expect(201);
    }

    @Test
    void aFileMayNotBringTwoSpellingsOfOneNewName() {
        String file = lines(Stream.of("zen", "zen", "Zen")
                .map(name -> campaign(name + nextNumber++).put("advertiser", name)));

        var refusal = api.bulk("POST", "", file).expect(400);

        assertThat(refusal.json().get("errors").findValuesAsText("row")).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"campaign", "file", "order", "advertiser"})
    void ofTwoNewSpellingsThatAreWrittenAtOnceOneIsStored(String kind) {
        List<Integer> statuses = new CopyOnWriteArrayList<>();
        for (MemoryShard shard : api.shards) {
            shard.beforeSubmit = command -> {
                if (command instanceof EditCommand.Edit || command instanceof GroupCommand.Write) {
                    api.shards.forEach(each -> each.beforeSubmit = _ -> {});
                    api.shards.forEach(MemoryShard::restart);
                    statuses.add(create("campaign", "Zen"));
                    statuses.add(create("order", "ZEN"));
                    statuses.add(create("advertiser", "zeN"));
                }
            };
        }
        assertThat(create(kind, "zen")).isBetween(200, 201);
        assertThat(statuses).containsExactly(400, 400, 400);
    }

    @Test
    void aFileIsRefusedWholeIfAnotherWriteHasTakenOneOfItsNames() {
        api.shards.getFirst().beforeSubmit = _ -> {
            api.shards.getFirst().beforeSubmit = _ -> {};
            assertThat(create("campaign", "Zen")).isEqualTo(201);
        };
        String file = lines(Stream.of("fine", "zen").map(name -> campaign(name).put("advertiser", name)));

        assertThat(api.bulk("POST", "", file).expect(400).text("detail")).contains("'zen' differs");
        assertThat(create("campaign", "FINE")).isEqualTo(201);
    }

    @Test
    void aDryRunOrARefusedWriteTakesNoName() {
        api.call(
                        "PUT",
                        "/v1/campaigns/a?dry_run=true",
                        campaign("a").put("advertiser", "Zen").toString())
                .expect(200);
        api.bulk("POST", "?dry_run=true", campaign("a").put("advertiser", "zeN").toString())
                .expect(200);
        api.put(campaign("a").put("advertiser", "zEn").put("bid_cpm", "free")).expect(400);

        assertThat(create("campaign", "zen")).isEqualTo(201);
    }

    private int create(String kind, String advertiser) {
        String id = "new" + nextNumber++;
        var campaign = campaign(id).put("advertiser", advertiser);
        var answer = switch (kind) {
            case "campaign" -> api.put(campaign);
            case "file" -> api.bulk("POST", "", campaign.toString());
            case "order" -> api.call("PUT", "/v1/orders/" + id, "{\"advertiser\": \"" + advertiser + "\"}");
            default -> api.call("PUT", "/v1/advertisers/" + advertiser, "{}");
        };
        return answer.status();
    }

    @Test
    void storedNamesKeepWorking() {
        List<String> names = List.of("acme", "Acme", "acme\u200b");
        names.forEach(name -> api.storeUnchecked(campaign("old" + nextNumber++).put("advertiser", name)));

        names.forEach(name ->
                api.put(campaign("new" + nextNumber++).put("advertiser", name)).expect(201));
        api.call("PUT", "/v1/advertisers/Acme", "{}").expect(201);
    }
}

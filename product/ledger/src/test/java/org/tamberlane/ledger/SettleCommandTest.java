package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slip in a statement could overcharge, so the whole file is refused. */
class SettleCommandTest {
    private static final String HEAD = "campaign,day,budget\n";

    @Test
    void aStatementThatIsNotPlainIsRefusedByName(@TempDir Path folder) throws Exception {
        try (var fleet = new TestFleet(folder, "a")) {
            fleet.onDisk("a", "init");
            fleet.start("a");
            fleet.awaitReady("a");
            fleet.json("a", "PUT", "/v1/campaigns/shoes", """
                    {"advertiser": "acme", "daily_budget": "5", "bid_cpm": "1", "creatives": [
                     {"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "<p>", "domain": "acme.example"}]}""");
            Path file = folder.resolve("stated.csv");
            for (Map.Entry<String, String> bad : Map.of(
                            HEAD + "hats,2027-01-04,1",
                            "budgets[0].campaign must be",
                            HEAD + "shoes,4/1/2027,1",
                            "budgets[0].day must be",
                            HEAD + "shoes,2027-01-04,-1",
                            "budgets[0].budget must be",
                            HEAD + "shoes,2027-01-04,",
                            "budgets[0].budget must be",
                            HEAD + "shoes,2027-01-04,1,000",
                            "Too many entries",
                            HEAD + "shoes,2027-01-04,1\nshoes,2027-01-04,2",
                            "stated twice",
                            "campaign,day,budget,total\nshoes,2027-01-04,1,1",
                            "total is not a field",
                            "campaign,day,budget,budget\nshoes,2027-01-04,1,9",
                            "Duplicate")
                    .entrySet()) {
                Files.writeString(file, bad.getKey());
                assertThatThrownBy(() -> fleet.through("a", "settle", file.toString()))
                        .hasMessageContaining(bad.getValue());
            }

            Files.writeString(file, "campaign,day,budget,total_budget,settled\nshoes,2027-01-04,1,,false\n");
            assertThat(fleet.through("a", "settle", file.toString())).isEmpty();
        }
    }
}

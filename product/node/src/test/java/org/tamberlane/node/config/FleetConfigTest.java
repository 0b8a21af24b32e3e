package org.tamberlane.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.command.UserError;
import org.tamberlane.node.TestFleet;

class FleetConfigTest {
    private Path file;

    @BeforeEach
    void copyExample(@TempDir Path dir) throws IOException {
        file = TestFleet.create(dir);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0042", "0x1F", "1_000", "1.10", "no", "42", "7301e45", "007.10", "0.0000001"})
    void anIdWithoutQuotesStaysAsItIsWritten(String seat) throws IOException {
        TestFleet.edit(file, "final_losses: true", "seat: " + seat);

        assertThat(FleetConfig.read(file).exchanges().getLast().seat()).isEqualTo(seat);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bid_ext: {a: &ours 0042}\n    seat: *ours", "bid_ext: &ours {seat: 0042}\n    <<: *ours"})
    void anAliasIsRefused(String settings) throws IOException {
        TestFleet.edit(file, "final_losses: true", settings);

        assertThatThrownBy(() -> FleetConfig.read(file)).hasMessageContaining("the alias *ours");
    }

    @Test
    void twoAdminTokensCannotShareASecret() throws IOException {
        Path secrets = Files.createDirectories(file.resolveSibling("secrets"));
        Files.writeString(secrets.resolve("token-finance"), "the same sixteen letters");
        Files.writeString(secrets.resolve("token-on-call"), "the same sixteen letters\n");

        assertThatThrownBy(() -> FleetConfig.read(file))
                .hasMessageContainingAll("finance", "on-call", "same secret")
                .hasMessageNotContaining("sixteen");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            https://x.example/match                                   | must have ${TAMBERLANE_USER_ID}
            https://${TAMBERLANE_USER_ID}.example/                    | an address such as
            https://x.example${GDPR}/?id=${TAMBERLANE_USER_ID}        | an address such as
            javascript:${TAMBERLANE_USER_ID}                          | an address such as
            https://x.example/?id=${TAMBERLANE_USER_ID}&c=${CONSENT}  | never filled
            """)
    void aSyncUrlThatCannotWorkIsRefused(String url, String cause) throws IOException {
        TestFleet.edit(file, "final_losses: true", "sync_url: '" + url + "'");
        assertThatThrownBy(() -> FleetConfig.read(file)).hasMessageContainingAll("sync_url", cause);
    }

    @Test
    void googleNamesUsersByItsOwnId() throws IOException {
        String url = "https://x.example/m?id=${TAMBERLANE_USER_ID}&c=${GDPR_CONSENT_755}";
        TestFleet.edit(file, "final_losses: true", "profile: google\n    sync_url: " + url);
        assertThat(FleetConfig.read(file).exchanges())
                .map(ExchangeConfig::users)
                .endsWith(new ExchangeUsers(List.of(), true, url));
    }

    @Test
    void aSecondDocumentIsRefusedUnlessItIsEmpty() throws IOException {
        Files.writeString(file, Files.readString(file) + "\n---\n");
        assertThatNoException().isThrownBy(() -> FleetConfig.read(file));

        Files.writeString(file, Files.readString(file) + "win_window: 9m\n");
        assertThatThrownBy(() -> FleetConfig.read(file)).hasMessageContaining("---");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.0", "+1", "0x1", "0_1", "01"})
    void aNumberMayBeInAnyOfYamlsForms(String one) throws IOException {
        TestFleet.edit(file, "version: 1", "version: " + one);

        assertThatNoException().isThrownBy(() -> FleetConfig.read(file));
    }

    @Test
    void aNumberThatMayBeOctalIsRefused() throws IOException {
        TestFleet.edit(file, "{id: 1,", "{id: 010,");

        assertThatThrownBy(() -> FleetConfig.read(file)).hasMessageContaining("8 or 10");
    }

    @Test
    void aFlagMayBeYes() throws IOException {
        TestFleet.edit(file, "final_losses: true", "final_losses: yes");

        assertThat(FleetConfig.read(file).exchanges().getLast().finalLosses()).isTrue();
    }

    @Test
    void fillsInDefaults() {
        FleetConfig fleet = FleetConfig.read(file);

        assertThat(fleet.horizon()).isEqualTo(Duration.ofHours(1));
        assertThat(fleet.bidders().drainNotice()).isEqualTo(Duration.ofSeconds(5));
        assertThat(fleet.ledger("eu-west-ledger-1").raftAddress()).hasToString("ledger-1.eu-west.example.com:9301");
        assertThat(fleet.broker("us-east-broker-2").dataDir()).hasToString("/var/lib/tamberlane/us-east-broker-2");
        assertThat(fleet.exchanges().getFirst().defaultTmax()).isEqualTo(Duration.ofMillis(80));
        assertThat(fleet.exchanges()).extracting(ExchangeConfig::finalLosses).containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            version: 1            | version: 2                  | version: must be 1
            shards: 1             | shard: 1                    | shard: is not a setting
            shards: 1             | shards: 0                   | shards: must be a whole number from 1 to 64
            shards: 1             | shards: 1.5                 | shards: must be a whole number
            shards: 1             | version: 1                  | Duplicate field 'version'
            shards: 1             | shards: [                   | is not valid YAML
            win_window: 300s      | win_window: 300             | win_window: '300' is not a duration
            win_window: 300s      | win_window: 2h              | horizon: must be longer than win_window
            listen: 0.0.0.0       | ``                          | ledgers[0].listen: is 127.0.0.1
            ca_file: secrets/ca.pem | ``                        | tls.ca_file: is required
            https://us-west       | us-west                     | regions[1].notice_url: must be an http
            region: eu-west       | region: europe              | ledgers[3].region: 'europe' is not listed
            us-east-ledger-2      | us-east-ledger-1            | ledgers[1].name: the node name us-east-ledger-1 is already taken by ledgers[0].name
            ledger-2.us-east      | ledger-1.us-east            | ledgers[1].http_port: the address
            us-west.example.com}  | us-west.example.com:9001}   | ledgers[2].host: must be a host name
            ledger-2.us-east      | ledger_2.us-east            | ledgers[1].host: must be a host name with no underscore
            us-west.example.com}  | us-west.example.com.}       | ledgers[2].host: must be a host name with no underscore
            allowance: 10ms       | allowance: 90ms             | exchanges[0].network_allowance: must be shorter
            final_losses: true    | final_losses: maybe         | exchanges[1].final_losses: must be true or false
            final_losses: true    | bid_ext: 3                  | exchanges[1].bid_ext: must be an object
            final_losses: true    | bid_ext: {a: "${TAMBERLANE_BILLING_URL}"} | exchanges[1].bid_ext: has a macro
            final_losses: true    | price_step: 0.05            | exchanges[1].price_step: must be a power of ten
            final_losses: true    | price_encryption: {encryption_key_file: a, integrity_key_file: b} | exchanges[1].price_unit: is required
            final_losses: true    | price_encryption: [{}, {}, {}] | exchanges[1].price_encryption: must list one or two pairs
            final_losses: true    | price_encryption: [] | exchanges[1].price_encryption: must be a list of one or more
            sign_with: 1          | sign_with: 2                | signing.sign_with: no key
            role: write           | role: root                  | admin_tokens[1].role: must be one of read, write, operate
            token-campaigns       | token-finance               | admin_tokens[1].file: the token file
            """)
    void namesTheSettingAtFault(String from, String to, String message) throws IOException {
        TestFleet.edit(file, from, to);

        assertThatThrownBy(() -> FleetConfig.read(file))
                .isInstanceOf(UserError.class)
                .hasMessageContaining(message);
    }

    @Test
    void readsAFileSavedOnWindows() throws IOException {
        String clean = FleetConfig.read(file).toString();
        Files.writeString(
                file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n").replace("role: read", "role: Read"));

        assertThat(FleetConfig.read(file)).hasToString(clean);
    }

    @Test
    void routesOnlyTheRegionOrNodeThatAsks() throws IOException {
        TestFleet.edit(
                file,
                "{name: us-west,",
                "{name: us-west, routes: {'a.example.com:1': '[::1]:2'}, node_routes: {b: {'a.example.com:1': 'c:3'}},");
        FleetConfig fleet = FleetConfig.read(file);
        Address target = new Address("a.example.com", 1);

        assertThat(fleet.route(broker("a", "us-west"), target)).isEqualTo(new Address("::1", 2));
        assertThat(fleet.route(broker("b", "us-west"), target)).isEqualTo(new Address("c", 3));
        assertThat(fleet.route(broker("a", "us-east"), target)).isEqualTo(target);
    }

    private BrokerConfig broker(String name, String region) {
        return new BrokerConfig(name, region, "host", "host", 1, 2, file);
    }

    @Test
    void printsNoSecret() {
        FleetConfig fleet = FleetConfig.read(file);

        assertThat(fleet.secretsOf(Role.BIDDER)).hasSize(3);
        for (Role role : Role.values()) {
            fleet.secretsOf(role).forEach(secret -> assertThat(fleet.toString()).doesNotContain(secret.text()));
        }
    }
}

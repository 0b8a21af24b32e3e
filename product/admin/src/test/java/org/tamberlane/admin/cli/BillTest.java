package org.tamberlane.admin.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BillTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bid_id,cost/a,1/b,2/Total,3",
                "bid_id,cost/a,1/Subtotal,1/b,2/Sub-total,2/GRAND TOTAL:,3.00",
                "bid_id,cost/Total (2 bids),3/a,1/b,2",
                "day,bid_id,cost/1,a,1/1,b,2/Total,,3",
                "bid_id,cost/a,1/b,2/,3",
                "bid_id,cost,currency/a,1,EUR/b,2,EUR/,3,EUR",
                "bid_id,cost/a,1/b,2/Total amount due (USD),3/Invoice total for January 2027,3/Gesamtbetrag,3",
                "\ufeffbid_id,cost/a,1/\ufeffb\u00a0,2",
                "\ufeff\ufeffbid_id,cost/a,1/Total,1/\ufeff\"cost\",\"bid_id\"/2,b/2,Total",
                "Bid ID,cost/a,1/bid_id,cost/b,2",
                "sep=;/Rechnung;;/Bid ID;Cost;/a;0,5;/a;1,500;/;;/a;-1,00;/b;2,0;/Gesamtbetrag;3,00;",
                "bid_id\tnote\tcost/a\t\t1/b\tx, y\t2,00",
                "bid_id,cost/a,1/b,2//Copyright 2027 Example. All rights reserved./Page 1 of 1/Time zone,UTC",
                "bid_id,site,cost/a,x,1/b,x,2/Figures are final,,/Date Range:,2027-01-01 to 2027-01-31",
                "bid_id,cost/a,1/Made on 31.01.2027 at 10:15//Part two/bid_id,cost/b,2",
                "bid_id,cost/a,1.0000000000000002/b,1.9999999999999998/Total,3.0000000000000004",
                "bid_id,cost/a,$4/a,-$1/a,$-1/a,($1.00)/=\"b\",$2.00 USD",
                "bid_id,account,ctr,cost,note/a,Acme,1%,1/b,Acme,2%,2,,/Total,Acme,1.5%,3,--",
                "bid_id,cost/a,1/b,2//© 2020-2027 Example/Made Jan 31 2027 10:15 UTC+1/2027-01-31T10:15:00Z/2 rows",
                "bid_id,cost,impression_timestamp/a,1,x/impression_timestamp,bid_id,cost/x,b,2",
                "Invoice 2027-01//Account,Acme 7/bid_id,cost/a,1/b,2"
            })
    void onlyBidsAreRead(String rows) throws IOException {
        assertThat(read(rows))
                .isEqualTo(Map.of("a", BigInteger.valueOf(1_000_000_000), "b", BigInteger.valueOf(2_000_000_000)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bid_id,cost/a,1/Total,1.01 | row 3: its total is 1.01, and the bids come to 1.00
            bid_id,cost/a,1/,1/b,1     | row 3: bid_id is empty
            bid_id,cost/a,0.002/,0.003 | row 3: bid_id is empty
            item,bid_id,cost/,a,1/Total fees,,1 | row 3: bid_id is empty
            item,bid_id,cost/,a,1/Fees,,1 | row 3: bid_id is empty
            Bid no.,cost/a,100/bid_id,cost/b,1 | row 2: it has an amount
            a;1.234,5/bid_id;cost/b;1  | row 1: it has an amount
            bid_id;cost/a;1,234        | row 2: cost '1,234' could mean
            bid_id;cost/a;0,5/b;1.234  | row 3: cost '1.234' could mean
            a,0.5/bid_id,cost/b,1      | row 1: it has an amount
            $5,a,x/bid_id,cost/b,1     | row 1: it has an amount
            id;cost/a;5/bid_id,cost    | row 2: it has an amount
            item,bid_id,cost/,a,1/+100%,,1 | row 3: bid_id is empty
            item,bid_id,cost/,a,1/100%,,1 | row 3: bid_id is empty
            bid_id,item,cost/a,,1/Total,surcharge,1 | row 3: 'surcharge' could name a charge
            bid_id,site,cost/a,x,1//Service fee,12.50 | row 4: it has 2 cells
            bid_id,cost/a,1//A fee of $12 is added | row 4: it has 1 cells
            bid_id,cost/a,1//Service fee,#REF! | row 4: cost must be an amount such as
            bid_id,cost/a,1//Service fee,12 in all | row 4: cost must be an amount such as
            bid_id,cost/a,1//0-k3x9d0q1m7ze-2hwcg-0-1, | row 4: cost must be an amount such as
            bid_id,cost/a,1/A note,/b,1 | row 3: it stands among the bids
            Service fee: 12.50/bid_id,cost/a,1 | row 1: it has an amount
            bid_id,cost/1.23457E+18,1  | row 2: bid_id '1.23457E+18' is a number that a spreadsheet has rounded
            bid_id,cost/a,0.0015000001 | row 2: cost has more than 9 decimal places
            id,cost/a,1                | row 1: the header needs one column each of bid_id and cost
            """)
    void noMoneyIsPassedOver(String rows, String message) {
        assertThatThrownBy(() -> read(rows)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Service fee: 500",
                "Service fee: 2000",
                "Service fee: 12.5",
                "Platform fee 500 usd",
                "Surcharge: 20%",
                "Total + 20%",
                "Service fee,approx. 500",
                "Fee for January 2027 is 40",
                "手数料 ５００円"
            })
    void aFooterWithANumberThatCouldBeMoneyIsRefused(String footer) {
        assertThatThrownBy(() -> read("bid_id,cost/a,1//" + footer)).hasMessageContaining("row 4: ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total fees",
                "Fees total",
                "Total (tax)",
                "Sum of surcharges",
                "Gesamtgebühr",
                "合計 手数料",
                "Total + 20%",
                "100% of total",
                "Total * 2",
                "Total 20",
                "Total ×2"
            })
    void aChargeWhoseNameOnlyHasAWordForTotalIsBilled(String label) throws IOException {
        assertThat(read("bid_id,cost/a,1/" + label + ",1")).containsOnlyKeys("a", label);
    }

    @Test
    void anotherEncodingIsRefusedOnlyInACellThatIsUsed() throws IOException {
        Path file = Files.writeString(dir.resolve("bill.txt"), "\ufeffbid_id\tcost\r\na\t0,002\r\n", UTF_16LE);
        assertThat(Bill.read(file).costs()).isEqualTo(Map.of("a", BigInteger.valueOf(2_000_000)));

        Files.writeString(file, "Février\nbid_id;site;cost\na;Café;0,002\n", ISO_8859_1);
        assertThat(Bill.read(file).costs()).isEqualTo(Map.of("a", BigInteger.valueOf(2_000_000)));

        Files.writeString(file, "bid_id;cost\nGebühr;1\n", ISO_8859_1);
        assertThatThrownBy(() -> Bill.read(file)).hasMessageContaining("save it as CSV UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            €0.5;      | EUR | USD
            0,5 €;     | EUR | GBP
            EUR 0.5;   | EUR | USD
            0.5;EUR    | EUR | USD
            0.5;Euro   | EUR | USD
            0.5;US dollars | USD | EUR
            $0.5;      | USD | EUR
            US$0.5;    | USD | CAD
            $0.5;      | CAD | EUR
            0,5 kr.;   | DKK | EUR
            0,5 zł;PLN | PLN | EUR
            ￥0.5;     | JPY | USD
            """)
    void aCostMayBeMarkedOnlyWithTheCurrencyOfItsBid(String cells, String right, String wrong) throws IOException {
        Bill bill = Bill.read(Files.writeString(dir.resolve("bill.csv"), "bid_id;cost;currency\na;" + cells));
        assertThat(bill.costs()).isEqualTo(Map.of("a", BigInteger.valueOf(500_000_000)));
        bill.requireCurrency("a", right);
        bill.requireCurrency("b", wrong);
        assertThatThrownBy(() -> bill.requireCurrency("a", wrong)).hasMessageContaining("it was bid in " + wrong);
    }

    private Map<String, BigInteger> read(String rows) throws IOException {
        return Bill.read(Files.writeString(dir.resolve("bill.csv"), rows.replace('/', '\n')))
                .costs();
    }
}

package org.tamberlane.audit.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.admin.FeeTerms;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

class CandidatesTest {
    @Test
    void findsWhatAScanFinds() {
        Workload workload = new Workload(WorkloadSpec.standard(3).with("campaigns", 3000));
        List<Terms> campaigns = workload.campaigns().stream()
                .map(CandidatesTest::terms)
                .sorted(Comparator.comparingLong(Terms::bidCost).reversed())
                .toList();
        Candidates candidates = new Candidates(campaigns);
        int matched = 0;
        for (int number = 0; number < 2000; number++) {
            Request request = workload.request(number % 4, number);
            Request.Imp imp = request.imps().getFirst();
            IntPredicate fits = place -> campaigns.get(place).wants(request, imp)
                    && campaigns.get(place).hasCreativeFor(request, imp);
            int scanned = IntStream.range(0, campaigns.size())
                    .filter(fits)
                    .findFirst()
                    .orElse(Candidates.NONE);

            assertThat(candidates.first(request, imp, fits)).isEqualTo(scanned);
            matched += scanned == Candidates.NONE ? 0 : 1;
        }
        assertThat(matched).isGreaterThan(500);
    }

    @Test
    void aCampaignWantsOnlyTheExchangesThatItTargets() throws Exception {
        Terms terms = Terms.from(new ObjectMapper().readTree("""
                {"id": "a", "daily_budget": "1", "bid_cpm": "1000", "targeting": {"exchanges": ["final-losses"]}}"""));
        var workload = new Workload(WorkloadSpec.standard(3).with("campaigns", 20));
        List<Request> requests = IntStream.range(0, 200)
                .mapToObj(number -> workload.request(0, number))
                .toList();

        assertThat(requests.stream()
                        .filter(request -> terms.wants(request, request.imps().getFirst())))
                .isNotEmpty()
                .hasSizeLessThan(requests.size())
                .allMatch(Request::finalLosses);
    }

    private static Terms terms(Campaign campaign) {
        return new Terms(
                campaign.id(),
                true,
                "asap",
                0,
                0,
                campaign.priceNanoUsd(),
                ZoneOffset.UTC,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                Set.copyOf(campaign.countries()),
                Set.copyOf(campaign.properties()),
                Set.copyOf(campaign.blockedProperties()),
                Set.copyOf(campaign.segments()),
                Set.of(),
                Map.of(
                        "c",
                        new Terms.Creative(
                                campaign.domain(), Set.copyOf(campaign.sizes()), Set.of(campaign.category()))),
                List.of(),
                FeeTerms.NONE);
    }
}

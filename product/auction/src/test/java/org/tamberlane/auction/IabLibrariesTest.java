package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Consents.segmentsAreUsed;

import com.iab.gpp.encoder.GppModel;
import com.iab.gpp.encoder.datatype.RangeEntry;
import com.iab.gpp.encoder.section.EncodableSection;
import com.iab.gpp.encoder.section.Sections;
import com.iabtcf.decoder.TCString;
import com.iabtcf.encoder.TCStringEncoder;
import com.iabtcf.v2.RestrictionType;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Our decoders against the IAB's, on strings that the IAB's encoders write. */
class IabLibrariesTest {
    private static final int VENDOR = 42;
    private static final int NATIONAL = 7;
    private static final int LAST_STATE = 22;
    private static final Instant BEFORE_TCF_2_3 = Instant.parse("2026-02-28T00:00:00Z");

    // The library's names for the fields. No section has them all.
    private static final List<String> NOTICES = List.of(
            "SharingNotice",
            "ProcessingNotice",
            "SaleOptOutNotice",
            "SharingOptOutNotice",
            "TargetedAdvertisingOptOutNotice",
            "SensitiveDataProcessingOptOutNotice",
            "SensitiveDataOptOutNotice",
            "SensitiveDataLimitUseNotice");

    private static final List<String> CHOICES =
            List.of("SaleOptOut", "SharingOptOut", "TargetedAdvertisingOptOut", "MspaServiceProviderMode");
    private static final List<String> IRRELEVANT = List.of(
            "PersonalDataConsents",
            "AdditionalDataProcessingConsent",
            "MspaCoveredTransaction",
            "MspaOptOutOptionMode");
    private static final String SENSITIVE = "SensitiveDataProcessing";
    private static final String CHILD = "KnownChildSensitiveDataConsents";

    private final Random random = new Random(13);
    private final Market market = Consents.market(VENDOR);

    @Test
    void tcStringsWholeAndCutShort() {
        int allowed = 0;
        for (int i = 0; i < 3000; i++) {
            String whole = randomTcString();
            for (String text : List.of(whole, whole.substring(0, 1 + random.nextInt(whole.length())))) {
                boolean used = segmentsAreUsed(market, "'gdpr':1", text);
                // The library decodes whole bytes, so it may refuse a cut that took only padding.
                if (text.equals(whole) || !used || !onlyPaddingWasCut(whole, text)) {
                    assertThat(used).as(text).isEqualTo(!text.endsWith(".") && libraryAllows(text));
                }
                allowed += used ? 1 : 0;
            }
        }
        assertThat(allowed).isBetween(600, 3000);
    }

    @Test
    void everyUnitedStatesSectionAloneAndWithOthers() {
        Set<Integer> reached = new TreeSet<>();
        Set<Integer> refused = new TreeSet<>();
        for (int i = 0; i < 4000; i++) {
            var model = new GppModel();
            List<Integer> ids = random.ints(1 + random.nextInt(4), NATIONAL, LAST_STATE + 1)
                    .distinct()
                    .boxed()
                    .toList();
            ids.forEach(id -> fillAtRandom(model, id));
            String text = model.encode();
            var decoded = new GppModel(text);
            for (int id : ids) {
                boolean allows = libraryAllows(id, decoded.getSection(id));
                assertThat(usedUnder(text, id)).as("section %d of %s", id, text).isEqualTo(allows);
                (allows ? reached : refused).add(id);
            }
            assertThat(segmentsAreUsed(market, "'gpp':'" + text + "'", ""))
                    .as(text)
                    .isEqualTo(ids.stream().allMatch(id -> libraryAllows(id, decoded.getSection(id))));
        }
        assertThat(reached).hasSize(LAST_STATE - NATIONAL + 1).isEqualTo(refused);
    }

    @Test
    void aStateSectionCutShortAllowsNothing() {
        for (int id = NATIONAL + 1; id <= LAST_STATE; id++) {
            var model = new GppModel();
            model.setFieldValue(id, "MspaServiceProviderMode", 1); // the last field
            String text = model.encode();
            for (int length = 1; length <= text.length(); length++) {
                assertThat(usedUnder(text.substring(0, length), id)).as(text).isFalse();
            }
        }
    }

    @Test
    void europeAndCanadaInsideGpp() {
        for (int i = 0; i < 500; i++) {
            var model = new GppModel();
            model.setFieldValue(2, "CmpId", 7);
            model.setFieldValue(2, "PolicyVersion", 5);
            model.setFieldValue(2, "IsServiceSpecific", true);

            boolean europe = grant(model, 2, "PurposeConsents", "VendorConsents", 1, 4);
            // The encoder writes no disclosed vendors, and sets both times whenever another field is set.
            for (String time : List.of("Created", "LastUpdated")) {
                model.setFieldValue(2, time, BEFORE_TCF_2_3.atZone(ZoneOffset.UTC));
            }
            boolean express = grant(model, 5, "PurposesExpressConsent", "VendorExpressConsent", 4);
            boolean implied = grant(model, 5, "PurposesImpliedConsent", "VendorImpliedConsent", 4);
            String text = model.encode();
            assertThat(usedUnder(text, 2)).as(text).isEqualTo(europe);
            assertThat(usedUnder(text, 5)).as(text).isEqualTo(express || implied);
        }
    }

    @Test
    void canadasRestrictionsAsTheEncoderWritesThem() {
        for (int restricted : List.of(Consents.VENDOR, Consents.VENDOR + 1)) {
            var model = new GppModel();
            model.setFieldValue(5, "PurposesExpressConsent", Collections.nCopies(24, true));
            model.setFieldValue(5, "VendorExpressConsent", new ArrayList<>(List.of(Consents.VENDOR)));
            model.setFieldValue(
                    5,
                    "PubRestrictions",
                    new ArrayList<>(List.of(new RangeEntry(4, 0, new ArrayList<>(List.of(7, restricted))))));
            assertThat(usedUnder(model.encode(), 5)).as(model.encode()).isEqualTo(restricted != Consents.VENDOR);
        }
    }

    private boolean usedUnder(String gpp, int sectionId) {
        return segmentsAreUsed(market, "'gpp':'%s','gpp_sid':[%d]".formatted(gpp, sectionId), "");
    }

    private boolean grant(GppModel model, int id, String purposesField, String vendorsField, int... needed) {
        List<Boolean> purposes =
                IntStream.range(0, 24).mapToObj(_ -> random.nextInt(4) > 0).toList();
        List<Integer> vendors = IntStream.of(randomVendors()).boxed().toList();
        model.setFieldValue(id, purposesField, purposes);
        model.setFieldValue(id, vendorsField, vendors);
        return vendors.contains(VENDOR) && IntStream.of(needed).allMatch(purpose -> purposes.get(purpose - 1));
    }

    private String randomTcString() {
        TCStringEncoder.Builder builder = Consents.refusal().purposeOneTreatment(random.nextBoolean());
        if (random.nextInt(4) > 0) {
            builder.created(BEFORE_TCF_2_3).lastUpdated(BEFORE_TCF_2_3);
        }
        IntStream.rangeClosed(1, 11).filter(_ -> random.nextInt(6) > 0).forEach(builder::addPurposesConsent);
        IntStream.rangeClosed(1, 11).filter(_ -> random.nextBoolean()).forEach(builder::addPurposesLITransparency);
        IntStream.of(randomVendors()).forEach(builder::addVendorConsent);
        IntStream.of(randomVendors()).forEach(builder::addVendorLegitimateInterest);
        for (int n = random.nextInt(4); n > 0; n--) {
            builder.addPublisherRestrictionEntry(Consents.restriction(
                    1 + random.nextInt(6), RestrictionType.from(random.nextInt(4)), randomVendors()));
        }
        if (random.nextBoolean()) {
            IntStream.of(randomVendors()).forEach(builder::addDisclosedVendors);
        }
        if (random.nextBoolean()) {
            builder.addPubPurposesConsent(1).addCustomPurposesConsent(1 + random.nextInt(9));
        }
        return builder.encode();
    }

    /** Dense sets are written as bits, and sparse ones or long runs as ranges. */
    private int[] randomVendors() {
        IntStream vendors = switch (random.nextInt(4)) {
            case 0 -> IntStream.rangeClosed(1, 35 + random.nextInt(200)).filter(_ -> random.nextInt(4) > 0);
            case 1 -> IntStream.rangeClosed(VENDOR - 5 + random.nextInt(8), 1200);
            case 2 -> IntStream.rangeClosed(1, VENDOR - 2 + random.nextInt(5));
            default -> IntStream.of(VENDOR - 1 + random.nextInt(3), 700 + random.nextInt(700));
        };
        return vendors.toArray();
    }

    private static boolean onlyPaddingWasCut(String whole, String cut) {
        return whole.substring(cut.length()).matches("A{1,2}(\\..*)?");
    }

    private static boolean libraryAllows(String text) {
        TCString decoded;
        try {
            decoded = TCString.decode(text);
        } catch (RuntimeException invalid) {
            return false;
        }
        return decoded.getPurposesConsent().containsAll(1, 4)
                && decoded.getVendorConsent().contains(VENDOR)
                && (decoded.getDisclosedVendors().isEmpty()
                        ? decoded.getLastUpdated().equals(BEFORE_TCF_2_3)
                        : decoded.getDisclosedVendors().contains(VENDOR))
                && decoded.getPublisherRestrictions().stream()
                        .noneMatch(restriction -> Set.of(1, 4).contains(restriction.getPurposeId())
                                && restriction.getRestrictionType() != RestrictionType.REQUIRE_CONSENT
                                && restriction.getVendorIds().contains(VENDOR));
    }

    private void fillAtRandom(GppModel model, int id) {
        model.setFieldValue(id, "MspaCoveredTransaction", 1);
        EncodableSection section = model.getSection(Sections.SECTION_ID_NAME_MAP.get(id));
        NOTICES.forEach(field -> fill(section, field, 1));
        CHOICES.forEach(field -> fill(section, field, 2));
        fill(section, SENSITIVE, 2);
        fill(section, CHILD, 0);
        IRRELEVANT.stream()
                .filter(section::hasField)
                .forEach(field -> section.setFieldValue(field, 1 + random.nextInt(2)));
        if (section.hasField("Gpc")) {
            section.setFieldValue("GpcSegmentIncluded", random.nextBoolean());
            section.setFieldValue("Gpc", random.nextInt(10) == 0);
        }
    }

    /** Mostly with the harmless value, so that a refusal usually has a single cause. */
    private void fill(EncodableSection section, String field, int harmless) {
        if (section.hasField(field)) {
            List<Integer> values = new ArrayList<>(values(section, field));
            values.replaceAll(_ -> random.nextInt(10) > 0 ? harmless : random.nextInt(3));
            section.setFieldValue(field, section.getFieldValue(field) instanceof List ? values : values.getFirst());
        }
    }

    private static boolean libraryAllows(int id, EncodableSection section) {
        List<Integer> sensitive = new ArrayList<>(values(section, SENSITIVE));
        if (Set.of(7, 8, 9, 11, 12).contains(id)) {
            sensitive.set(id == 8 ? 2 : 7, 0); // precise location
        }
        return NOTICES.stream().noneMatch(field -> values(section, field).contains(2))
                && CHOICES.stream().noneMatch(field -> values(section, field).contains(1))
                && !sensitive.contains(1)
                && Collections.max(values(section, CHILD)) == 0
                && !(section.hasField("Gpc") && section.getFieldValue("Gpc").equals(true));
    }

    private static List<Integer> values(EncodableSection section, String field) {
        if (!section.hasField(field)) {
            return List.of();
        }
        Object value = section.getFieldValue(field);
        return (value instanceof List<?> list ? list : List.of(value))
                .stream().map(Integer.class::cast).toList();
    }
}

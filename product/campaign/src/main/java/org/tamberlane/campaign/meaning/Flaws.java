package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Macro;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.Segment;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.Targeting;

/** Finds the {@link Flaw}s of a campaign. */
public final class Flaws {
    private static final String UNKNOWN_MACRO = Stream.of(Macro.values())
            .filter(Macro::isOurs)
            .map(Macro::text)
            .collect(Collectors.joining(", ", "has a misspelt or encoded macro; ours are ", ""));

    private final List<Flaw> found = new ArrayList<>();

    /** Of the creative that is being checked. */
    private Serving serving = Serving.USUAL;

    private boolean usesClickMacro;
    private boolean usesClickPrefix;

    private Flaws() {}

    public static List<Flaw> of(Campaign campaign) {
        var flaws = new Flaws();
        flaws.add("advertiser", campaign.advertiser(), Damage.ofCell(campaign.advertiser()));
        flaws.checkTargeting("targeting.", campaign.offer().targeting());
        List<Pricing.Modifier> modifiers = campaign.offer().pricing().modifiers();
        for (int i = 0; i < modifiers.size(); i++) {
            flaws.checkTargeting(
                    "bid_modifiers[" + i + "].targeting.", modifiers.get(i).targeting());
        }
        List<Creative> creatives = campaign.offer().creatives();
        for (int i = 0; i < creatives.size(); i++) {
            flaws.checkCreative("creatives[" + i + "].", creatives.get(i));
        }
        return flaws.found;
    }

    /** The first flaw that a write would bring in, and may not. Those already stored must not stop a cut or a pause. */
    public static Optional<Flaw> firstRefused(Campaign wanted, Supplier<List<Flaw>> stored) {
        List<Flaw> flaws = of(wanted).stream().filter(Flaw::refused).toList();
        if (flaws.isEmpty()) {
            return Optional.empty();
        }
        Set<Flaw> old = stored.get().stream().map(Flaw::withoutPosition).collect(Collectors.toSet());
        return flaws.stream()
                .filter(flaw -> !old.contains(flaw.withoutPosition()))
                .findFirst();
    }

    private void checkTargeting(String path, Targeting targeting) {
        checkList(path, "regions", targeting.regions(), Entries::name);
        checkList(path, "cities", targeting.cities(), Entries::name);
        checkList(path, "operating_systems", targeting.operatingSystems(), Entries::name);
        checkList(path, "properties", targeting.properties(), stated(PropertyNames::targeted));
        checkList(path, "blocked_properties", targeting.blockedProperties(), stated(PropertyNames::blocked));
        checkList(path, "categories", targeting.categories(), stated(Entries::categories));
        checkList(path, "blocked_categories", targeting.blockedCategories(), stated(Entries::categories));
        checkBlockedCodes(path, targeting.blockedCategories());
        checkList(path, "segments", targeting.segments(), Entries::name);
        checkList(path, "blocked_segments", targeting.blockedSegments(), Flaws::oneId);
        checkList(path, "exchanges", targeting.exchanges(), Entries::name);
        checkList(path, "deals", targeting.deals(), Entries::name);
    }

    private void checkCreative(String path, Creative creative) {
        serving = creative.serving();
        usesClickMacro = false;
        usesClickPrefix = false;
        checkServing(path);
        add(
                path + "domain",
                creative.domain(),
                PropertyNames.targeted(creative.domain()).fault());
        checkList(path, "categories", creative.categories(), stated(Entries::categories));
        if (!Categories.areClear(creative)) {
            warn(
                    path + "categories",
                    String.join(", ", creative.categories()),
                    (Entries.categoriesOf(creative).isEmpty()
                                    ? "has no category code"
                                    : "has a code that is not in its category_taxonomy, as the IAB publishes it")
                            + ", so the creative does not bid where the request has bcat");
        }
        if (creative.appBundle() != null) {
            add(
                    path + "app_bundle",
                    creative.appBundle(),
                    PropertyNames.blocked(creative.appBundle()).fault());
        }
        switch (creative.format()) {
            case Creative.Banner banner -> checkBanner(path, banner);
            case Creative.Video video -> checkVideo(path, video, checkMedia(path, video.media()));
            case Creative.Audio audio -> checkMedia(path, audio.media());
            case Creative.Native ad -> checkNative(path, ad);
        }
        if (!serving.clickUrl().isEmpty() && !usesClickMacro) {
            warn(
                    path + "click_url",
                    serving.clickUrl(),
                    "is not used, as the ad has no " + Creative.CLICK_MACRO + " or " + Macro.CLICK_PREFIX.text()
                            + ", so no click leads there");
        }
        if (!serving.clickDomains().isEmpty() && !usesClickPrefix) {
            warn(
                    path + "click_domains",
                    String.join(", ", serving.clickDomains()),
                    "is not used, as the ad has no " + Macro.CLICK_PREFIX.text());
        }
        if (creative.secure()) {
            HttpLoads.first(creative)
                    .ifPresent(url -> warn(
                            path + "markup",
                            url,
                            "is loaded over http, so the creative does not bid where the request says secure: 1"));
        }
    }

    private void checkServing(String path) {
        String page = serving.clickUrl();
        String rest = Macro.without(page, Macro::isId);
        String unfilled =
                ", which nobody can fill: only " + Macro.BID_ID.text() + " and " + Macro.CLICK_ID.text() + " work here";
        if (Macros.hasAny(rest)) {
            add(path + "click_url", page, "has a macro" + unfilled);
        } else if (Macros.seemsToHaveAny(rest)) {
            warn(path + "click_url", page, "seems to have a macro" + unfilled);
        }
        checkUnfilled(path + "preview_url", serving.previewUrl());
        for (Serving.Registration each : serving.exchanges()) {
            checkUnfilled(path + "exchanges." + each.exchange() + ".ext", each.ext());
            checkUnfilled(path + "exchanges." + each.exchange() + ".adid", each.adId());
        }
        checkUnfilled(path + "dsa.paid", serving.dsa().paid());
        checkUnfilled(path + "dsa.behalf", serving.dsa().behalf());
        if (serving.dsa().passesByteLimit()) {
            warn(
                    path + "dsa",
                    "",
                    "has a name of over 100 bytes in UTF-8, which Prebid Server refuses, so the creative does not bid there if a disclosure is required");
        }
    }

    private void checkUnfilled(String field, String text) {
        if (Macros.hasOurs(text)) {
            add(field, text, "has a macro that is never filled here");
        }
        checkConsent(field, text);
    }

    private void checkConsent(String field, String text) {
        Macros.firstOfConsent(text)
                .ifPresent(macro -> warn(
                        field,
                        macro,
                        "is served as it is written, so the ad server is not told of the user's consent"));
    }

    private void checkBlockedCodes(String path, List<String> entries) {
        for (int i = 0; i < entries.size(); i++) {
            String entry = entries.get(i);
            Reading reading = stated(Entries::categories).apply(entry);
            if (reading.fault() != null || !cannotBeJudged(entry)) {
                continue;
            }
            String field = path + "blocked_categories[" + i + "]";
            if (Entries.hasDigit(entry)) {
                warn(
                        field,
                        entry,
                        "is no IAB category, so the campaign does not bid where the request states a category");
            } else {
                add(field, entry, "is no code or name of an IAB category; write a code such as IAB7-39");
            }
        }
    }

    private void checkBanner(String path, Creative.Banner banner) {
        checkMarkup(path + "markup", banner.markup());
        if (BannerMarkup.isNoHtml(banner)) {
            warn(
                    path + "markup",
                    banner.markup(),
                    "is VAST, JSON or a bare address, and not HTML, so a page will show no ad");
        }
        if (BannerMarkup.hidesMraid(banner)) {
            warn(
                    path + "apis",
                    "",
                    "has no version of MRAID (3, 5 or 6) though the markup loads mraid.js, so the creative bids only where api lists one");
        }
        if (banner.bannerType() != 0 && BannerMarkup.types(banner).size() > 1) {
            warn(
                    path + "banner_type",
                    Integer.toString(banner.bannerType()),
                    "leaves out a script or an iframe in the markup, so btype is held against that too");
        }
    }

    private void checkVideo(String path, Creative.Video video, Vast vast) {
        if (vast.isSkippable() && !video.skippable()) {
            warn(
                    path + "skippable",
                    "",
                    "is false though the markup has a skipoffset, so the creative bids only where it may be skipped");
        }
        if (video.linear() ? vast.isOnlyOverlay() : vast.isOnlyLinear()) {
            warn(
                    path + "linear",
                    "",
                    "is not what the markup shows, so the creative does not bid where the request states a linearity");
        }
    }

    private Vast checkMedia(String path, Creative.Media media) {
        checkMarkup(path + (serving.vastUrl().isEmpty() ? "markup" : "vast_url"), media.markup());
        Vast vast = Vast.of(media);
        if (!vast.hasAd()) {
            warn(
                    path + "markup",
                    media.markup(),
                    "is no VAST document with a media file, an overlay or a wrapped address, so a player will find no ad in it");
        } else if (!Vast.isWellFormed(media.markup())) {
            warn(
                    path + "markup",
                    media.markup(),
                    "is cut short, is not well-formed XML or has a document type, so a player may find no ad in it");
        }
        checkFiles(path, media, vast);
        int protocol = Protocols.needed(media, vast);
        if (protocol != media.protocol() && serving.vastUrl().isEmpty()) {
            warn(
                    path + "protocol",
                    Integer.toString(media.protocol()),
                    "is not that of the markup, so the creative bids only where "
                            + (protocol == Protocols.UNKNOWN ? "any protocol" : "protocol " + protocol)
                            + " is allowed");
        }
        Durations durations = Durations.of(media, vast);
        if (durations.shortestSeconds() != durations.longestSeconds()) {
            warn(
                    path + "duration",
                    Integer.toString(media.durationSeconds()),
                    "differs from a Duration in the markup, so the creative bids only where both %d and %d seconds are allowed"
                            .formatted(durations.shortestSeconds(), durations.longestSeconds()));
        }
        return vast;
    }

    private void checkFiles(String path, Creative.Media media, Vast vast) {
        List<String> types = vast.fileChoices().stream()
                .flatMap(List::stream)
                .map(MediaFile::type)
                .toList();
        if (!types.isEmpty() && !types.contains("")) {
            media.mimes().stream()
                    .filter(type -> !types.contains(MediaTypes.usualName(type)))
                    .forEach(
                            type -> warn(
                                    path + "mimes",
                                    type,
                                    "is the type of no media file in the markup, so the creative bids only where one of those is allowed too"));
        }
        if (Declarations.hidesVpaid(media, vast)) {
            warn(
                    path + "apis",
                    "",
                    "has no version of VPAID (1 or 2) though the markup has only VPAID files, so the creative bids only where api lists 2");
        }
    }

    private void checkNative(String path, Creative.Native ad) {
        checkMarkup(path + "link", ad.link());
        for (int i = 0; i < ad.impressionTrackers().size(); i++) {
            checkMarkup(
                    path + "impression_trackers[" + i + "]",
                    ad.impressionTrackers().get(i));
        }
        for (int i = 0; i < ad.assets().size(); i++) {
            String text = switch (ad.assets().get(i)) {
                case Creative.Title title -> title.text();
                case Creative.Data data -> data.text();
                case Creative.Image image -> {
                    checkMarkup(path + "assets[" + i + "].url", image.url());
                    yield "";
                }
            };
            add(
                    path + "assets[" + i + "].text",
                    text,
                    text.contains(Creative.BILLING_MACRO)
                            ? "has the billing macro, which belongs in impression_trackers"
                            : Damage.ofText(text));
            checkUnfilled(path + "assets[" + i + "].text", Macro.without(text, macro -> !macro.isClick()));
        }
    }

    private void checkMarkup(String field, String markup) {
        for (Macro click : List.of(Macro.CLICK_URL, Macro.CLICK_PREFIX)) {
            if (markup.contains(click.text())) {
                usesClickMacro = true;
                usesClickPrefix |= click == Macro.CLICK_PREFIX;
                add(
                        field,
                        markup,
                        serving.clickUrl().isEmpty()
                                ? "has " + click.text() + ", so the creative needs a click_url"
                                : null);
            }
        }
        String rest = Macro.without(markup, _ -> true);
        checkConsent(field, rest);
        add(field, markup, Macros.hasOurs(rest) ? UNKNOWN_MACRO : Damage.ofText(markup));
    }

    private void checkList(String path, String list, List<String> entries, Function<String, Reading> reader) {
        for (int i = 0; i < entries.size(); i++) {
            String damage = Damage.ofEntry(entries.get(i));
            String fault =
                    damage != null ? damage : reader.apply(entries.get(i)).fault();
            if (fault != null) {
                add(path + list + "[" + i + "]", entries.get(i), fault);
            }
        }
    }

    private void add(String field, String value, @Nullable String fault) {
        if (fault != null) {
            found.add(new Flaw(field, value, fault, true));
        }
    }

    private void warn(String field, String value, String reason) {
        found.add(new Flaw(field, value, reason, false));
    }

    private static Function<String, Reading> stated(Function<String, Reading> reader) {
        return entry -> {
            String placeholder = Damage.ofPlaceholder(entry);
            return placeholder != null ? Reading.unusable(placeholder) : reader.apply(entry);
        };
    }

    /** Whether an entry of {@code blocked_categories} could mean any category. A damaged one means none. */
    public static boolean cannotBeJudged(String entry) {
        return Categories.of(entry).stream().noneMatch(Category::isLinked)
                && Damage.ofEntry(entry) == null
                && Damage.ofPlaceholder(entry) == null
                && !Entries.categories(entry).values().isEmpty();
    }

    /** An id may hold any character, so it can't be split. */
    private static Reading oneId(String entry) {
        String id = Segment.of(entry).id();
        return id.contains(", ") || id.contains("; ")
                ? Reading.unusable("seems to be several ids; give each its own entry")
                : Entries.name(entry);
    }
}

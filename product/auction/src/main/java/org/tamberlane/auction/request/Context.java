package org.tamberlane.auction.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.privacy.PrivacyPolicy;
import org.tamberlane.auction.privacy.PrivacySignals;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.model.ModelColumn;

/** Where the ad would be shown, and to whom: what campaigns target. A value that makes no sense matches no target, and passes no block. */
public final class Context {
    /** Of the site or app, or both if the request has both. */
    public final KeySet properties = new KeySet();

    public final Page page = new Page();

    /** After {@link #applyPrivacy}, empty where their use is forbidden. */
    public final Segments segments = new Segments();

    public final User user = new User(this);

    public long operatingSystem;

    /** 0 if unknown. */
    public int deviceType;

    public final PrivacySignals privacy = new PrivacySignals();

    public final RequestMacros macros = new RequestMacros(this);

    /** For all the request's imps. */
    public final Quantity quantity = new Quantity();

    private final PrivacyPolicy policy = new PrivacyPolicy(privacy);
    public final Place devicePlace = new Place();
    public final Place homePlace = new Place();
    public long siteDomain;
    public long appBundle;

    /** The site's domain, or else the app's bundle, as it was sent. */
    public final Text propertyName = new Text();

    PrivacyTerms terms = PrivacyTerms.DEFAULT;
    private boolean privacyDecided;
    private boolean personalDataAllowed;

    /** The device's place, or the user's if that alone names a country. */
    public Place place() {
        boolean useHome =
                devicePlace.country == Kind.NO_KEY && (homePlace.country != Kind.NO_KEY || devicePlace.isUnknown());
        return useHome ? homePlace : devicePlace;
    }

    public void nameProperty(Text name) {
        if (!name.isEmpty() && name.length() <= Kind.MAX_UNTIDY_BYTES) {
            propertyName.copy(name);
        }
    }

    /** Appends the site's domain or the app's id, in UTF-8. A path or a query is left out, as it could name the user. */
    public void writeProperty(Output<?> out) {
        if (!Kind.PROPERTY.writePlain(propertyName, out)) {
            String sent = propertyName.toString();
            String app = siteDomain == Kind.NO_KEY ? PropertyNames.appOfPage(sent) : "";
            out.raw(ModelColumn.settledProperty(app.isEmpty() ? PropertyNames.host(sent) : app)
                    .getBytes(UTF_8));
        }
    }

    /** Drops the segments if they may not be used. */
    public void applyPrivacy(PrivacyTerms exchangeTerms) {
        terms = exchangeTerms;
        privacyDecided = false;
        user.forget();
        if (!segments.ids.isEmpty() && !allowsPersonalData()) {
            segments.clear();
        }
    }

    /** Whether a segment's absence can be relied on. Exchanges remove the segments of a user who opts out. */
    public boolean showsAllSegments() {
        return segments.complete && allowsPersonalData();
    }

    /** Decodes the privacy strings, which most requests never need. */
    public boolean allowsPersonalData() {
        if (!privacyDecided) {
            personalDataAllowed = policy.allows(terms, devicePlace.country, homePlace.country);
            privacyDecided = true;
        }
        return personalDataAllowed;
    }

    void clear() {
        properties.clear();
        propertyName.clear();
        siteDomain = Kind.NO_KEY;
        appBundle = Kind.NO_KEY;
        page.clear();
        segments.clear();
        operatingSystem = Kind.NO_KEY;
        deviceType = 0;
        privacy.clear();
        quantity.clear();
        devicePlace.clear();
        homePlace.clear();
    }

    void finish() {
        properties.add(siteDomain);
        properties.add(appBundle);
        place().finish();
    }
}

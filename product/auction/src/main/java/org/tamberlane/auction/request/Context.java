package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.privacy.PrivacyPolicy;
import org.tamberlane.auction.privacy.PrivacySignals;
import org.tamberlane.auction.privacy.PrivacyTerms;

/** Where the ad would be shown, and to whom: what campaigns target. A value that makes no sense matches no target, and passes no block. */
public final class Context {
    /** A page may have a hundred parent domains, or be a copy of a copy. */
    static final int PAGE_EFFORT = 1000;

    /** Of the site or app, or both if the request has both. */
    public final KeySet properties = new KeySet();

    public final Page page;

    /** After {@link #applyPrivacy}, empty where their use is forbidden. */
    public final Segments segments = new Segments();

    public long operatingSystem;

    /** 0 if unknown. */
    public int deviceType;

    public final PrivacySignals privacy = new PrivacySignals();

    /** For all the request's imps. */
    final Quantity quantity = new Quantity();

    private final PrivacyPolicy policy = new PrivacyPolicy(privacy);
    private final Place devicePlace = new Place();
    private final Place homePlace = new Place();
    private long siteDomain;
    private long appBundle;
    private PrivacyTerms terms = PrivacyTerms.DEFAULT;
    private boolean privacyDecided;
    private boolean personalDataAllowed;

    Context(JsonValues body) {
        page = new Page(body);
    }

    /** The device's place, or the user's if that alone names a country. */
    public Place place() {
        boolean useHome =
                devicePlace.country == Kind.NO_KEY && (homePlace.country != Kind.NO_KEY || devicePlace.isUnknown());
        return useHome ? homePlace : devicePlace;
    }

    /** Drops the segments if they may not be used. */
    public void applyPrivacy(PrivacyTerms exchangeTerms) {
        terms = exchangeTerms;
        privacyDecided = false;
        if (!segments.ids.isEmpty() && !allowsPersonalData()) {
            segments.clear();
        }
    }

    /** Whether a segment's absence can be relied on. Exchanges remove the segments of a user who opts out. */
    public boolean showsAllSegments() {
        return segments.complete && allowsPersonalData();
    }

    /** Decodes the privacy strings, which most requests never need. */
    private boolean allowsPersonalData() {
        if (!privacyDecided) {
            personalDataAllowed = policy.allows(terms, devicePlace.country, homePlace.country);
            privacyDecided = true;
        }
        return personalDataAllowed;
    }

    void clear() {
        properties.clear();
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

    void read(int object, JsonValues in) {
        boolean outer = in.beginPart();
        switch (object) {
            case Field.DEVICE -> readDevice(in);
            case Field.USER -> readUser(in);
            case Field.REGS -> privacy.readRegs(in);
            default -> readProperty(in, object == Field.APP);
        }
        in.endPart(outer);
    }

    void finish() {
        page.finish();
        properties.add(siteDomain);
        properties.add(appBundle);
        place().finish();
    }

    private void readProperty(JsonValues in, boolean isApp) {
        int position = in.position();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.DOMAIN || field == Field.PAGE) {
                in.effort.spend(PAGE_EFFORT);
            }
            if (field == Field.DOMAIN && !isApp) {
                siteDomain = CommonValues.readKey(in, Kind.PROPERTY);
            } else if (field == Field.BUNDLE && isApp) {
                appBundle = Apps.key(CommonValues.readApp(in));
            } else {
                quantity.read(field, in);
            }
        }
        page.add(position);
    }

    private void readDevice(JsonValues in) {
        if (in.atMisshapenObject()) {
            devicePlace.obscure();
            privacy.forbid();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.GEO -> devicePlace.read(in);
                case Field.OS -> operatingSystem = CommonValues.readKey(in, Kind.OPERATING_SYSTEM);
                case Field.DEVICETYPE -> deviceType = in.integer(0);
                case Field.DNT, Field.LMT -> privacy.readOptOutFlag(in);
                case Field.EXT -> readDeviceExt(in);
                default -> in.skip();
            }
        }
    }

    private void readDeviceExt(JsonValues in) {
        if (in.atMisshapenObject()) {
            privacy.forbid();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.ATTS) {
                privacy.readTrackingStatus(in);
            } else {
                quantity.read(field, in);
            }
        }
    }

    private void readUser(JsonValues in) {
        if (in.atMisshapenObject()) {
            homePlace.obscure();
            privacy.forbid();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.GEO -> homePlace.read(in);
                case Field.DATA -> segments.read(in);
                case Field.CONSENT -> privacy.readConsent(in);
                case Field.EXT -> privacy.readUserExt(in);
                default -> in.skip();
            }
        }
    }
}

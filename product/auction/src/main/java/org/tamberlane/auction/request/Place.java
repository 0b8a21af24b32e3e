package org.tamberlane.auction.request;

import org.tamberlane.auction.key.Countries;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Text;

/** A {@code geo} object. */
public final class Place {
    private static final int PREFIX_LENGTH = "US-".length();
    private static final int MAX_REGION_BYTES = 64;
    private static final long UNCLEAR_COUNTRY = Kind.COUNTRY.key("unreadable");

    public long country;
    public long city;

    /** Both spellings of the region, such as CA and US-CA. */
    public final KeySet regions = new KeySet();

    /** The region as sent, after room for a prefix. */
    private final byte[] prefixedRegion = new byte[PREFIX_LENGTH + MAX_REGION_BYTES + Long.BYTES];

    private final Text spelling = new Text();
    private int regionLength;

    void clear() {
        country = Kind.NO_KEY;
        city = Kind.NO_KEY;
        regions.clear();
        regionLength = 0;
    }

    boolean isUnknown() {
        return country == Kind.NO_KEY && city == Kind.NO_KEY && regionLength == 0;
    }

    /** For a place that is stated, and can't be read. */
    public void obscure() {
        country = UNCLEAR_COUNTRY;
    }

    public void setRegion(Text region) {
        regionLength = region.length() <= MAX_REGION_BYTES ? region.length() : 0;
        System.arraycopy(region.bytes(), region.offset(), prefixedRegion, PREFIX_LENGTH, regionLength);
    }

    /** Works out the region's keys, which need the country. */
    void finish() {
        if (regionLength == 0) {
            return;
        }
        int end = PREFIX_LENGTH + regionLength;
        addRegion(PREFIX_LENGTH, end);
        String countryCode = Countries.twoLetterCode(country);
        if (regionLength > PREFIX_LENGTH && prefixedRegion[2 * PREFIX_LENGTH - 1] == '-') {
            addRegion(2 * PREFIX_LENGTH, end);
        } else if (!countryCode.isEmpty()) {
            prefixedRegion[0] = (byte) countryCode.charAt(0);
            prefixedRegion[1] = (byte) countryCode.charAt(1);
            prefixedRegion[2] = '-';
            addRegion(0, end);
        }
    }

    private void addRegion(int from, int to) {
        regions.add(Kind.REGION.key(spelling.view(prefixedRegion, from, to - from)));
    }
}

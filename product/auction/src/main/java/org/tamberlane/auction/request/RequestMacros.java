package org.tamberlane.auction.request;

import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.privacy.PrivacySignals;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Macro;

/** What the macros become that depend only on the request. All of it is ASCII. Belongs to one thread. */
public final class RequestMacros {
    private static final String HEX = "0123456789ABCDEF";

    /** By ASCII code, what RFC 3986 leaves unreserved. None of it means anything in HTML, XML, JSON or a script's string. */
    private static final boolean[] PLAIN = new boolean[128];

    static {
        for (int code = 0; code < PLAIN.length; code++) {
            PLAIN[code] = Character.isLetterOrDigit(code) || "-._~".indexOf(code) >= 0;
        }
    }

    private final Context context;
    private final Output.Plain text = new Output.Plain();
    private final Output.Plain measured = new Output.Plain();

    RequestMacros(Context context) {
        this.context = context;
    }

    public void write(Macro macro, Output<?> out) {
        PrivacySignals privacy = context.privacy;
        switch (macro) {
            case PROPERTY -> {
                if (!Kind.PROPERTY.writePlain(context.propertyName, out)) { // which has nothing to encode
                    text.clear();
                    context.writeProperty(text);
                    encode(text.bytes(), 0, text.length(), out);
                }
            }
            case GDPR -> out.raw(privacy.gdprAffirmed ? "1" : privacy.gdprDenied ? "0" : "");
            case GDPR_CONSENT -> encode(privacy.consent, out);
            case US_PRIVACY -> encode(privacy.usPrivacy, out);
            case GPP_STRING -> encode(privacy.gpp, out);
            case GPP_SID -> {
                for (int i = 0; i < privacy.gppSectionIds.size(); i++) {
                    long id = privacy.gppSectionIds.getInt(i);
                    out.raw(i == 0 ? "" : "%2C").raw(id < 0 ? "-" : "").number(Math.abs(id));
                }
            }
            default -> throw new IllegalArgumentException(macro + " depends on the bid");
        }
    }

    public int length(Macro macro) {
        measured.clear();
        write(macro, measured);
        return measured.length();
    }

    private static void encode(Text value, Output<?> out) {
        encode(value.bytes(), value.offset(), value.offset() + value.length(), out);
    }

    private static void encode(byte[] utf8, int from, int to, Output<?> out) {
        int plainFrom = from;
        for (int at = from; at < to; at++) {
            byte next = utf8[at];
            if (next < 0 || !PLAIN[next]) {
                out.raw(utf8, plainFrom, at - plainFrom)
                        .raw('%')
                        .raw(HEX.charAt((next >> 4) & 15))
                        .raw(HEX.charAt(next & 15));
                plainFrom = at + 1;
            }
        }
        out.raw(utf8, plainFrom, to - plainFrom);
    }
}

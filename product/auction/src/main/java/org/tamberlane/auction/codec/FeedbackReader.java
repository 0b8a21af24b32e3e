package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.request.Feedback;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Reads {@code ext.bid_feedback}. It restricts nothing, so an entry that makes no sense is only passed over. */
final class FeedbackReader {
    private static final int THOUSANDTHS = 1_000;

    private final Text payload = new Text();

    /** Passes over the rest of the request. */
    void readRequest(Values in, Feedback feedback) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.EXT) {
                readExt(in, feedback);
            } else {
                in.skip();
            }
        }
    }

    private void readExt(Values in, Feedback feedback) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.BID_FEEDBACK) {
                read(in, feedback);
            } else {
                in.skip();
            }
        }
    }

    void read(Values in, Feedback feedback) {
        boolean outer = in.beginPart();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            long thousandths = 0;
            long leastToWinNanos = -1;
            payload.clear();
            for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
                switch (field) {
                    case Field.CREATIVE_STATUS_CODE -> thousandths = in.decimal(3, 0);
                    case Field.MINIMUM_BID_TO_WIN -> leastToWinNanos = in.decimal(9, -1);
                    case Field.EVENT_NOTIFICATION_TOKEN -> readToken(in);
                    default -> in.skip();
                }
            }
            feedback.add(
                    thousandths % THOUSANDTHS == 0 ? Math.clamp(thousandths / THOUSANDTHS, 0, Integer.MAX_VALUE) : 0,
                    leastToWinNanos,
                    payload);
        }
        in.endPart(outer);
    }

    private void readToken(Values in) {
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.PAYLOAD) {
                Text text = in.text();
                if (text.length() == Feedback.TOKEN_BYTES) {
                    payload.copy(text);
                }
            } else {
                in.skip();
            }
        }
    }
}

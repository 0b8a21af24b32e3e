package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.InputStream;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.campaign.model.ModelCodec;
import org.tamberlane.campaign.model.ModelColumn;

/** A table of factors, by a 64-bit hash of each row's key. It never changes, so any thread may read it. */
public final class Model {
    private final ModelColumn[] columns;
    private final Long2IntOpenHashMap millionthsByKey;

    /** From what {@link ModelCodec} encoded. A million rows take a large part of a second. */
    public Model(InputStream encoded) {
        ModelCodec.Header header = ModelCodec.header(encoded);
        columns = header.columns().toArray(new ModelColumn[0]);
        millionthsByKey = new Long2IntOpenHashMap(header.rows());
        millionthsByKey.defaultReturnValue(header.byDefault().millionths());
        long[] keys = new long[header.rows()];
        ModelCodec.readRows(encoded, header, new ModelCodec.Reader() {
            @Override
            public long key(ModelColumn column, String value) {
                return value.isEmpty() ? Kind.NO_KEY : ofValue(column, value);
            }

            @Override
            public void cell(int row, long key) {
                keys[row] = joined(keys[row], key);
            }

            @Override
            public void factor(int row, int millionths) {
                millionthsByKey.put(keys[row], millionths);
            }
        });
    }

    /** The factor for a bid with this creative, size and deal, by a campaign in this zone. */
    int millionths(Opportunity opportunity, int format, Fit fit, long deal, int zone) {
        Context context = opportunity.request.context;
        long key = 0;
        for (ModelColumn column : columns) {
            key = joined(
                    key,
                    switch (column) {
                        case PROPERTY -> context.siteDomain != Kind.NO_KEY ? context.siteDomain : context.appBundle;
                        case COUNTRY -> context.place().country;
                        case DEVICE_TYPE -> context.deviceType;
                        case FORMAT -> format;
                        case SIZE -> Clauses.pack(fit.width, fit.height);
                        case EXCHANGE -> opportunity.exchange;
                        case DEAL -> deal;
                        case HOUR_OF_WEEK -> opportunity.zones.hourOfWeek(zone, opportunity.wallMillis);
                    });
        }
        return millionthsByKey.get(key);
    }

    private static long ofValue(ModelColumn column, String value) {
        return switch (column) {
            case PROPERTY -> Kind.PROPERTY.key(value);
            case COUNTRY -> Kind.COUNTRY.key(value);
            case DEVICE_TYPE, HOUR_OF_WEEK -> Integer.parseInt(value);
            case FORMAT -> ModelColumn.FORMATS.indexOf(value);
            case SIZE -> Clauses.pack(Integer.parseInt(value.split("x")[0]), Integer.parseInt(value.split("x")[1]));
            case EXCHANGE -> Kind.EXCHANGE.key(value);
            case DEAL -> Kind.DEAL.key(value);
        };
    }

    private static long joined(long key, long next) {
        return HashCommon.murmurHash3(key + 1) + next;
    }
}

package org.tamberlane.admin.campaigns;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Reports;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Crid;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.ServingJson;

/** Lists creatives under the ids that exchanges will see, so that they can be registered before they bid. */
public record CreativeRoutes(Shards shards) {
    private static final List<String> COLUMNS = List.of("campaign", "creative", "crid", "exchanges");
    private static final int BATCH_BYTES = 256 << 10;

    public List<Route> routes() {
        return List.of(Route.get("/v1/creatives", this::list, "campaign", "after", "format")
                .scoped());
    }

    private void list(Call call) throws IOException {
        Table.Format format = call.format().orElse(Table.Format.JSONL);
        Iterator<PackedCampaign> campaigns = campaigns(call).iterator();
        OutputStream out = call.reply().stream(format.contentType());
        new Table(format, COLUMNS, out).headings().finish();
        var download = new Download<PackedCampaign>(
                out, BATCH_BYTES, (batch, text) -> print(batch, new Table(format, COLUMNS, text)));
        while (campaigns.hasNext()) {
            PackedCampaign campaign = campaigns.next();
            download.add(campaign, campaign.offer().length);
        }
        download.finish();
    }

    private Stream<PackedCampaign> campaigns(Call call) {
        Optional<String> named = call.query().text("campaign");
        if (named.isPresent()) {
            String id = named.get();
            PackedCampaign one =
                    call.readCampaign(shards, id, books -> books.reports().packedCampaign(id));
            return Stream.of(one);
        }
        shards.catchUp(call.seen());
        return shards.scan(call.query().text("after").orElse(""), Reports::packedCampaign)
                .flatMap(Optional::stream)
                .filter(campaign ->
                        call.advertisers().includes(campaign.outline().advertiser()));
    }

    private static void print(List<PackedCampaign> campaigns, Table table) throws IOException {
        var crid = new Crid();
        for (PackedCampaign campaign : campaigns) {
            for (Creative creative : campaign.unpack().offer().creatives()) {
                table.text(campaign.id()).text(creative.id()).text(crid.of(campaign.id(), creative));
                table.json(ServingJson.exchanges(creative.serving()).toString());
            }
        }
        table.finish();
    }
}

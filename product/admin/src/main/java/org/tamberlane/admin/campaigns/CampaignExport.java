package org.tamberlane.admin.campaigns;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.admin.http.Table;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignCells;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.meaning.Flaws;

/** Sends many campaigns: as a file that imports back unchanged, or as a page of the list. */
final class CampaignExport {
    private static final int BATCH_BYTES = 256 << 10;

    private CampaignExport() {}

    static void send(
            Stream<PackedCampaign> campaigns,
            Table.Format format,
            boolean withWarnings,
            Advertisers reader,
            Reply reply)
            throws IOException {
        OutputStream out = reply.stream(format.contentType());
        new Table(format, headings(withWarnings), out, reader)
                .byteOrderMark()
                .headings()
                .finish();
        var download = new Download<PackedCampaign>(
                out,
                BATCH_BYTES,
                format == Table.Format.CSV
                        ? (batch, text) -> printCsv(batch, withWarnings, reader, text)
                        : (batch, text) -> printLines(batch, withWarnings, reader, text));
        for (Iterator<PackedCampaign> each = campaigns.iterator(); each.hasNext(); ) {
            add(each.next(), download);
        }
        download.finish();
    }

    static void sendPage(Iterator<PackedCampaign> campaigns, int limit, Advertisers reader, Reply reply)
            throws IOException {
        OutputStream out = reply.stream("application/json");
        out.write("{\"campaigns\":[".getBytes(UTF_8));
        var first = new AtomicReference<String>();
        var download = new Download<PackedCampaign>(out, BATCH_BYTES, (batch, text) -> {
            for (PackedCampaign campaign : batch) {
                if (!campaign.id().equals(first.get())) {
                    text.write(',');
                }
                Json.MAPPER.writeValue(text, reader.shown(CampaignView.json(campaign.unpack())));
            }
        });
        String last = null;
        for (int sent = 0; sent < limit && campaigns.hasNext(); sent++) {
            PackedCampaign campaign = campaigns.next();
            last = campaign.id();
            first.compareAndSet(null, last);
            add(campaign, download);
        }
        download.finish();
        String next = Json.MAPPER.writeValueAsString(campaigns.hasNext() ? last : null);
        out.write(("],\"next\":" + next + "}\n").getBytes(UTF_8));
    }

    private static void add(PackedCampaign campaign, Download<PackedCampaign> download) throws IOException {
        download.add(campaign, campaign.bytes());
    }

    private static List<String> headings(boolean withWarnings) {
        return withWarnings
                ? Stream.concat(CampaignCells.HEADINGS.stream(), Stream.of("warnings"))
                        .toList()
                : CampaignCells.HEADINGS;
    }

    private static void printCsv(
            List<PackedCampaign> campaigns, boolean withWarnings, Advertisers reader, OutputStream text)
            throws IOException {
        var table = new Table(Table.Format.CSV, headings(withWarnings), text, reader);
        for (PackedCampaign packed : campaigns) {
            Campaign campaign = packed.unpack();
            for (String cell : CampaignCells.of(campaign)) {
                table.text(cell);
            }
            if (withWarnings) {
                table.text(String.join(
                        " | ", CampaignView.warnings(Flaws.of(campaign)).findValuesAsText("detail")));
            }
        }
        table.finish();
    }

    private static void printLines(
            List<PackedCampaign> campaigns, boolean withWarnings, Advertisers reader, OutputStream text)
            throws IOException {
        SerializerProvider serializers = Json.MAPPER.getSerializerProviderInstance();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text).setRootValueSeparator(null)) {
            for (PackedCampaign packed : campaigns) {
                Campaign campaign = packed.unpack();
                reader.shown(withWarnings ? CampaignView.json(campaign) : CampaignJson.write(campaign))
                        .serialize(json, serializers);
                json.writeRaw('\n');
            }
        }
    }
}

package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.admin.http.Table;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignCells;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** Sends campaigns as a file that imports back unchanged. */
final class CampaignExport {
    /** Few, because one campaign can run to megabytes. */
    private static final int BATCH_ROWS = 100;

    private CampaignExport() {}

    static void send(Stream<PackedCampaign> campaigns, Table.Format format, Reply reply) throws IOException {
        OutputStream out = reply.stream(format.contentType());
        new Table(format, CampaignCells.HEADINGS, out).headings().finish();
        var download = new Download<PackedCampaign>(
                out, BATCH_ROWS, format == Table.Format.CSV ? CampaignExport::printCsv : CampaignExport::printLines);
        for (Iterator<PackedCampaign> each = campaigns.iterator(); each.hasNext(); ) {
            download.add(each.next());
        }
        download.finish();
    }

    private static void printCsv(List<PackedCampaign> campaigns, OutputStream text) throws IOException {
        var table = new Table(Table.Format.CSV, CampaignCells.HEADINGS, text);
        for (PackedCampaign campaign : campaigns) {
            for (String cell : CampaignCells.of(campaign.unpack())) {
                table.text(cell);
            }
        }
        table.finish();
    }

    private static void printLines(List<PackedCampaign> campaigns, OutputStream text) throws IOException {
        SerializerProvider serializers = Json.MAPPER.getSerializerProviderInstance();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text).setRootValueSeparator(null)) {
            for (PackedCampaign campaign : campaigns) {
                CampaignJson.write(campaign.unpack()).serialize(json, serializers);
                json.writeRaw('\n');
            }
        }
    }
}

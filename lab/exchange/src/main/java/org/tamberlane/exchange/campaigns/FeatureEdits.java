package org.tamberlane.exchange.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Features;

/** The edits that give a cluster's loaded campaigns their {@link Features}. */
public record FeatureEdits(AdminClient admin, Features features) {

    /** Stores the models, and then patches every campaign. */
    public void apply(boolean withCaps) throws IOException {
        List<String> tables =
                Features.MODELS.parallelStream().map(features::rows).toList();
        for (int i = 0; i < tables.size(); i++) {
            put(Features.MODELS.get(i), tables.get(i));
        }
        List<Campaign> campaigns = features.workload().campaigns();
        var lines = new StringBuilder();
        for (int i = 0; i < campaigns.size(); i++) {
            ObjectNode patch = features.pricing(i).put("id", campaigns.get(i).id());
            if (withCaps) {
                patch.setAll(features.caps(i));
            }
            lines.append(patch).append('\n');
        }
        admin.write("PATCH", "/v1/campaigns", lines.toString());
    }

    /** Each call adds another row that no request has, so that it makes a new version. */
    public void put(Features.Model model, String rows) throws IOException {
        var body = HttpRequest.BodyPublishers.ofString(rows + features.rareKey(model, System.nanoTime()) + ",1\n");
        String path = "/v1/models/" + model.name() + "?default=" + Features.DEFAULT_FACTOR;
        admin.sendAnywhere(HttpRequest.newBuilder().PUT(body), path).close();
    }
}

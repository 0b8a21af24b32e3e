package org.tamberlane.campaign.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.Serving.Approval;
import org.tamberlane.campaign.Serving.Disclosure;
import org.tamberlane.campaign.Serving.Registration;
import org.tamberlane.campaign.meaning.ClickDomains;
import org.tamberlane.campaign.meaning.RegisteredDomains;

/** Reads and writes the fields of a creative's {@link Serving}. */
public final class ServingJson {
    private static final int MAX_WEIGHT = 1_000_000;
    private static final int MAX_EXT_LENGTH = 4_000;

    /** It travels in each click's address, and then in a {@code Location} header. */
    private static final Pattern ADDRESS = Pattern.compile("(?i)https?://[A-Za-z0-9\\[][!-~&&[^\"<>\\\\]]{0,999}");

    private ServingJson() {}

    static Serving read(Fields fields, String vastUrl) {
        return new Serving(
                fields.optional(
                        "exchanges",
                        List.of(),
                        value -> List.copyOf(
                                value.byExchange(ServingJson::registration).values())),
                fields.optional("dsa", Disclosure.NONE, value -> value.object(ServingJson::disclosure)),
                fields.optional("weight", 1, value -> value.integer(1, MAX_WEIGHT)),
                vastUrl,
                fields.optional("click_url", "", ServingJson::address),
                fields.optional("preview_url", "", ServingJson::address),
                fields.optional("full_crid", false, Value::flag),
                fields.list("click_domains", ClickDomains.MOST, ServingJson::clickDomain));
    }

    static void write(Serving serving, ObjectNode json) {
        if (!serving.vastUrl().isEmpty()) {
            json.put("vast_url", serving.vastUrl()).remove("markup");
        }
        putStated(json, "click_url", serving.clickUrl());
        if (!serving.clickDomains().isEmpty()) {
            serving.clickDomains().forEach(json.putArray("click_domains")::add);
        }
        putStated(json, "preview_url", serving.previewUrl());
        if (serving.fullCrid()) {
            json.put("full_crid", true);
        }
        if (serving.weight() != 1) {
            json.put("weight", serving.weight());
        }
        Disclosure dsa = serving.dsa();
        if (dsa.isStated()) {
            json.putObject("dsa")
                    .put("behalf", dsa.behalf())
                    .put("paid", dsa.paid())
                    .put("renders", dsa.renders());
        }
        if (!serving.exchanges().isEmpty()) {
            json.set("exchanges", exchanges(serving));
        }
    }

    public static ObjectNode exchanges(Serving serving) {
        ObjectNode all = Json.MAPPER.createObjectNode();
        for (Registration each : serving.exchanges()) {
            ObjectNode json = all.putObject(each.exchange()).put("status", Json.name(each.status()));
            putStated(json, "adid", each.adId());
            if (!each.ext().isEmpty()) {
                json.set("ext", Json.parseObject(each.ext()));
            }
            putStated(json, "reset_by", each.resetBy());
        }
        return all;
    }

    /** The same text for equal values, whatever the order of their names. */
    static String sorted(JsonNode json) {
        try {
            return Json.MAPPER
                    .writer()
                    .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                    .writeValueAsString(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Registration registration(String exchange, Value entry) {
        return entry.object(fields -> {
            Approval status = fields.optional("status", Approval.PENDING, value -> value.oneOf(Approval.values()));
            String resetBy = fields.optional("reset_by", "", Value::line);
            return new Registration(
                    exchange,
                    status,
                    fields.optional("adid", "", Value::lineOrNumber),
                    fields.optional("ext", "", ServingJson::ext),
                    resetBy);
        });
    }

    private static String ext(Value value) {
        if (!value.node().isObject()) {
            throw value.mustBe("an object");
        }
        return new Value(TextNode.valueOf(sorted(value.node())), value.path()).text(MAX_EXT_LENGTH);
    }

    private static Disclosure disclosure(Fields fields) {
        String paid = fields.required("paid").text(Disclosure.MAX_NAME_LENGTH);
        return new Disclosure(
                fields.optional("behalf", paid, value -> value.text(Disclosure.MAX_NAME_LENGTH)),
                paid,
                fields.optional("renders", false, Value::flag));
    }

    private static String address(Value value) {
        return value.matching(
                ADDRESS, "an http or https URL of up to 1,000 ASCII characters, with any others percent-encoded");
    }

    private static String clickDomain(Value value) {
        String domain = CreativeReader.domain(value);
        String ascii = ClickDomains.ascii(domain);
        if (ascii.isEmpty() || RegisteredDomains.isSuffix(ascii)) {
            throw value.mustBe("a domain that has one owner, such as acme.example");
        }
        return domain;
    }

    private static void putStated(ObjectNode json, String name, String text) {
        if (!text.isEmpty()) {
            json.put(name, text);
        }
    }
}

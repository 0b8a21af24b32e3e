package org.tamberlane.admin.console;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Route;

/** The web console's files. They hold no data: the page signs in, and calls the admin API like any other client. */
public final class ConsoleRoutes {
    private static final List<String> SCRIPTS = List.of(
            "main",
            "api",
            "dom",
            "format",
            "charts",
            "spend-table",
            "fleet",
            "campaigns",
            "campaign",
            "controls",
            "notices",
            "outcome",
            "zones",
            "editors",
            "fields",
            "preview",
            "patches",
            "saving",
            "consequences",
            "difference",
            "settings",
            "history",
            "groups",
            "audiences",
            "faults",
            "import",
            "reports",
            "switch");

    private ConsoleRoutes() {}

    public static List<Route> routes() {
        return Stream.concat(
                        Stream.of(
                                Route.resource("/", "text/html; charset=utf-8", ConsoleRoutes.class, "index.html"),
                                file("preview.html", "text/html"),
                                file("console.css", "text/css"),
                                file("icon.svg", "image/svg+xml")),
                        SCRIPTS.stream().map(name -> file(name + ".js", "text/javascript")))
                .toList();
    }

    private static Route file(String name, String type) {
        return Route.resource("/console/" + name, type + "; charset=utf-8", ConsoleRoutes.class, name);
    }
}

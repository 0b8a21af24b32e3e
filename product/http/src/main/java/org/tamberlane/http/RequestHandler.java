package org.tamberlane.http;

import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;

/** Serves the requests of one event loop, on that loop's thread. */
@FunctionalInterface
public interface RequestHandler {
    /** Must answer, defer or postpone the request, or throw before doing so. It keeps neither argument. */
    void handle(Request request, Responder responder) throws RefusedException;
}

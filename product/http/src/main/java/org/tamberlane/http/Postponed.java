package org.tamberlane.http;

/** One worker's requests that wait for something of their handler's. */
public interface Postponed {
    /** Has the request handled again before this returns. Call it once for each ticket, from {@link RequestHandler#tend}. */
    void resume(int ticket);

    /** Has the worker call {@link RequestHandler#tend} soon. Any thread may call it. */
    void wake();
}

package org.tamberlane.auction.index;

import java.util.Arrays;

/**
 * Where the campaigns' rows lie: in a few large pages, to which rows are only added. So bidding threads read them without
 * a lock, and the collector neither traces nor copies them. A page is dropped with its last row. For one thread.
 */
final class Rows {
    /** An address is a page's number and a place in it. */
    static final int ADDRESS_BITS = 27;

    private static final int PLACE_BITS = 15;

    /** Rows start on a pair of cache lines. */
    private static final int WORDS_PER_PLACE = 16;

    /** The array's header takes the rest of the first place, and with it a full page is one region of the heap. */
    private static final int HEADER_WORDS = 2;

    private static final int PAGE_WORDS = (WORDS_PER_PLACE << PLACE_BITS) - HEADER_WORDS;
    private static final int MAX_PAGES = 1 << (ADDRESS_BITS - PLACE_BITS);
    private static final long[] NO_PAGE = {};

    /** Replaced, and not changed, when a page comes or goes. */
    private long[][] pages = {NO_PAGE};

    private int[] liveWords = {0};

    /** Those of rows that were removed from a page that is still there. */
    private int[] deadWords = {0};

    private long allLiveWords;
    private long allDeadWords;
    private long allPageWords;
    private int openPage;
    private int nextPlace;

    static int page(int address) {
        return address >>> PLACE_BITS;
    }

    /** Where the row starts in its page. */
    static int start(int address) {
        return ((address & ((1 << PLACE_BITS) - 1)) + 1) * WORDS_PER_PLACE - HEADER_WORDS;
    }

    long[][] pages() {
        return pages;
    }

    /** Returns the address of a copy. */
    int add(long[] words, int from, int length) {
        if (nextPlace >= 1 << PLACE_BITS || length > pages[openPage].length - start(nextPlace)) {
            openPage(start(0) + length);
        }
        int address = openPage << PLACE_BITS | nextPlace;
        System.arraycopy(words, from, pages[openPage], start(address), length);
        nextPlace += Math.ceilDiv(length, WORDS_PER_PLACE);
        liveWords[openPage] += length;
        allLiveWords += length;
        return address;
    }

    void remove(int address, int length) {
        liveWords[page(address)] -= length;
        deadWords[page(address)] += length;
        allLiveWords -= length;
        allDeadWords += length;
        dropIfEmpty(page(address));
    }

    /** Of the pages, but for the rows that were removed, and the open page's rest. */
    long usedBytes() {
        long open = Math.max(0, pages[openPage].length - (long) nextPlace * WORDS_PER_PLACE);
        return Long.BYTES * (allPageWords - allDeadWords - open);
    }

    long deadBytes() {
        return Long.BYTES * allDeadWords;
    }

    /** The closed page with the most dead words, or -1 if none has any. */
    int deadestPage() {
        int deadest = -1;
        for (int page = 0; page < pages.length; page++) {
            if (page != openPage && deadWords[page] > (deadest < 0 ? 0 : deadWords[deadest])) {
                deadest = page;
            }
        }
        return deadest;
    }

    /** The collector gives an array of half a region or more whole regions. */
    private static long heapWords(long[] page) {
        int region = PAGE_WORDS + HEADER_WORDS;
        return page.length < region / 2
                ? page.length
                : (long) region * Math.ceilDiv(page.length + HEADER_WORDS, region);
    }

    /** Whether so much of its page is unused that the row is worth moving. */
    boolean isInSparsePage(int address) {
        return page(address) != openPage && 2L * liveWords[page(address)] < pages[page(address)].length;
    }

    /** A small index has small pages. */
    private void openPage(int leastWords) {
        int closed = openPage;
        int free = Arrays.asList(pages).indexOf(NO_PAGE);
        openPage = free >= 0 ? free : pages.length;
        if (openPage == MAX_PAGES) {
            throw new IllegalStateException("the campaigns take more than 16 GiB");
        }
        pages = Arrays.copyOf(pages, Math.max(pages.length, openPage + 1));
        liveWords = Arrays.copyOf(liveWords, pages.length);
        deadWords = Arrays.copyOf(deadWords, pages.length);
        int usualWords = 4 * allLiveWords < PAGE_WORDS / 2 ? (int) (4 * allLiveWords) : PAGE_WORDS;
        pages[openPage] = new long[Math.max(leastWords, usualWords)];
        allPageWords += heapWords(pages[openPage]);
        nextPlace = 0;
        dropIfEmpty(closed);
    }

    private void dropIfEmpty(int page) {
        if (liveWords[page] == 0 && page != openPage) {
            allPageWords -= heapWords(pages[page]);
            allDeadWords -= deadWords[page];
            deadWords[page] = 0;
            pages = pages.clone();
            pages[page] = NO_PAGE;
        }
    }
}

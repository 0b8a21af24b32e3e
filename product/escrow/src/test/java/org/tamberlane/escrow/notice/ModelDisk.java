package org.tamberlane.escrow.notice;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/** A spool in memory, whose calls finish when it is told to {@link #work}. */
final class ModelDisk implements SpoolDisk {
    final Map<Long, List<Notice>> segments = new TreeMap<>();
    final Map<Long, List<Notice>> pages = new TreeMap<>();
    boolean full;
    boolean holdsWorkAside;
    private final ArrayDeque<Runnable> aside = new ArrayDeque<>();
    private final int inherited;
    private final int segmentWins;
    private final ArrayDeque<Runnable> calls = new ArrayDeque<>();

    ModelDisk(int segmentWins, List<List<Notice>> left) {
        this.segmentWins = segmentWins;
        inherited = left.size();
        left.forEach(wins -> segments.put(segments.size() + 1L, wins));
    }

    ModelDisk afterRestart() {
        return new ModelDisk(
                segmentWins,
                Stream.concat(segments.values().stream(), pages.values().stream())
                        .toList());
    }

    List<Notice> wins() {
        return segments.values().stream().flatMap(List::stream).toList();
    }

    void work() {
        while (!calls.isEmpty()) {
            calls.remove().run();
        }
    }

    void workAside() {
        while (!aside.isEmpty()) {
            aside.remove().run();
        }
    }

    @Override
    public Executor counter() {
        return task -> {
            aside.add(task);
            if (!holdsWorkAside) {
                workAside();
            }
        };
    }

    @Override
    public int inherited() {
        return inherited;
    }

    @Override
    public int segmentWins() {
        return segmentWins;
    }

    @Override
    public CompletableFuture<Void> append(long segment, List<List<Notice>> batches) {
        var result = new CompletableFuture<Void>();
        calls.add(() -> {
            if (full) {
                result.completeExceptionally(new IOException("No space left on device"));
            } else {
                batches.forEach(segments.computeIfAbsent(segment, _ -> new ArrayList<>())::addAll);
                result.complete(null);
            }
        });
        return result;
    }

    @Override
    public CompletableFuture<List<Notice>> read(long segment) {
        var result = new CompletableFuture<List<Notice>>();
        calls.add(() -> result.complete(segments.get(segment)));
        return result;
    }

    @Override
    public void remove(long segment) {
        segments.remove(segment);
    }

    @Override
    public void copy(long page, NoticeFields win) {
        if (!full) {
            pages.computeIfAbsent(page, _ -> new ArrayList<>()).add(win.notice());
        }
    }

    @Override
    public void removePage(long page) {
        pages.remove(page);
    }
}

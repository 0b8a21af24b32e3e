package org.tamberlane.simulator.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tamberlane.escrow.spool.SpoolFiles;

/** A file system of one folder, in memory. It can be full or failing, and lose power in the middle of any call. */
final class VirtualFiles implements SpoolFiles {
    static final long UNLIMITED = Long.MAX_VALUE;

    /** The file system commits changes of names by itself after this long. */
    private static final long COMMIT_MILLIS = 5_000;

    private record NameChange(long millis, Consumer<Map<Path, VirtualFile>> action) {}

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Map<Path, VirtualFile> byName = new TreeMap<>();
    private final Map<Path, VirtualFile> bySyncedName = new HashMap<>();
    private final List<NameChange> unsyncedNames = new ArrayList<>();
    private Path folder = Path.of("");
    private long freeBytes = UNLIMITED;
    private boolean isFailing;

    /** How many more changes a dying process gets to make. The last may be a part of a write. */
    private long changesLeft = UNLIMITED;

    VirtualFiles(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /** While it fails, names can still be listed and changed, as from a cache. */
    void set(boolean failing, long free) {
        isFailing = failing;
        freeBytes = free;
    }

    /** Runs what a process was doing when it ended, up to some point. */
    void cutShort(Runnable task) {
        changesLeft = random.nextInt(12);
        task.run();
        changesLeft = UNLIMITED;
    }

    /** The latest changes of names may be undone, in order. */
    void losePower() {
        int kept = random.nextInt(unsyncedNames.size() + 1);
        unsyncedNames
                .subList(kept, unsyncedNames.size())
                .removeIf(change -> scheduler.millis() - change.millis < COMMIT_MILLIS);
        commitNames();
        byName.clear();
        byName.putAll(bySyncedName);
        all().values().forEach(file -> file.losePower(random, scheduler.millis()));
    }

    /** In the order of their names. */
    Map<Path, VirtualFile> all() {
        return Collections.unmodifiableMap(byName);
    }

    /** Also of the files that are deleted, which a loss of power may bring back. */
    void mendSectors() {
        Map<Path, VirtualFile> names = new HashMap<>(bySyncedName);
        names.values().forEach(VirtualFile::mend);
        for (NameChange change : unsyncedNames) {
            change.action.accept(names);
            names.values().forEach(VirtualFile::mend);
        }
    }

    /** Whether a loss of power would leave the file under some name. */
    boolean isNamedForGood(VirtualFile file) {
        return bySyncedName.containsValue(file);
    }

    @Override
    public Output open(Path name) throws IOException {
        requireWorking();
        if (!byName.containsKey(name)) {
            var created = new VirtualFile();
            change(names -> names.put(name, created));
        }
        return new OpenFile(find(name));
    }

    @Override
    public void read(Path name, ByteBuffer into, long position) throws IOException {
        requireWorking();
        find(name).read(into, Math.toIntExact(position));
    }

    @Override
    public long size(Path name) throws IOException {
        return find(name).size();
    }

    @Override
    public void move(Path name, Path to) throws IOException {
        VirtualFile file = find(name);
        if (!name.equals(to) && byName.containsKey(to)) {
            throw new FileAlreadyExistsException(to.toString());
        }
        change(names -> {
            names.remove(name);
            names.put(to, file);
        });
    }

    @Override
    public void delete(Path name) throws IOException {
        VirtualFile file = byName.get(name);
        if (file != null) {
            change(names -> names.remove(name));
            freeBytes += freeBytes == UNLIMITED ? 0 : file.size();
        }
    }

    @Override
    public void createFolder(Path created) {
        folder = created;
    }

    @Override
    public List<Path> list(Path listed) {
        return listed.equals(folder) ? List.copyOf(all().keySet()) : List.of(folder);
    }

    @Override
    public void syncFolder(Path synced) throws IOException {
        if (synced.equals(folder)) {
            requireWorking();
            spendChange();
            commitNames();
        }
    }

    @Override
    public long freeBytes(Path anywhere) {
        return freeBytes;
    }

    private VirtualFile find(Path name) throws NoSuchFileException {
        VirtualFile file = byName.get(name);
        if (file == null) {
            throw new NoSuchFileException(name.toString());
        }
        return file;
    }

    private void change(Consumer<Map<Path, VirtualFile>> action) throws IOException {
        spendChange();
        action.accept(byName);
        unsyncedNames.add(new NameChange(scheduler.millis(), action));
    }

    private void commitNames() {
        unsyncedNames.forEach(change -> change.action.accept(bySyncedName));
        unsyncedNames.clear();
    }

    private void spendChange() throws IOException {
        if (changesLeft != UNLIMITED && changesLeft-- <= 0) {
            throw new IOException("the process has ended");
        }
    }

    private void requireWorking() throws IOException {
        if (isFailing) {
            throw new IOException("Input/output error");
        }
    }

    private final class OpenFile implements Output {
        private final VirtualFile file;

        OpenFile(VirtualFile file) {
            this.file = file;
        }

        @Override
        public void write(ByteBuffer bytes, long position) throws IOException {
            requireWorking();
            spendChange();
            int wanted = bytes.remaining();
            int count = changesLeft == 0 ? random.nextInt(wanted + 1) : wanted;
            int before = file.size();
            if (freeBytes != UNLIMITED) {
                count = Math.clamp(before + freeBytes - position, 0, count);
            }
            if (count > 0) {
                file.write(bytes, count, Math.toIntExact(position), scheduler.millis());
            }
            freeBytes -= freeBytes == UNLIMITED ? 0 : file.size() - before;
            if (count < wanted) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void sync() throws IOException {
            requireWorking();
            spendChange();
            file.sync();
        }

        @Override
        public void close() {}
    }
}

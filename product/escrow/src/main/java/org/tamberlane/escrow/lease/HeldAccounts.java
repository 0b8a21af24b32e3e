package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.table.Rows;

/**
 * A holder's accounts, a row for each. One that was replaced by a newer generation keeps its row until it has settled,
 * so a row's number names an account for as long as any of its money is out.
 */
public final class HeldAccounts<A extends HeldAccount> {
    /** Makes a role's view of a row. */
    public interface View<A> {
        A of(Rows rows, int row);
    }

    private final Rows rows;
    private final View<A> view;
    private final IntArrayList freeRows = new IntArrayList();

    /** By window and campaign. Each is one more than the row, and zero for none. */
    private final int[][] newest = new int[Windows.COUNT][0];

    /** Those in which any account has been opened. */
    final IntList longWindows = new IntArrayList();

    private final Long2IntOpenHashMap replacedByKey = new Long2IntOpenHashMap();
    private int size;

    HeldAccounts(Rows rows, View<A> view) {
        this.rows = rows;
        this.view = view;
    }

    /** The rows below this have been in use. A free one has only zeros. */
    public int size() {
        return size;
    }

    public A at(int row) {
        return view.of(rows, row);
    }

    /** The account of a campaign's current generation, if that is open. */
    public @Nullable A current(int campaign) {
        return current(campaign, Windows.ORDINARY);
    }

    public @Nullable A current(int campaign, int window) {
        int row = newestRow(campaign, window);
        return row < 0 ? null : at(row);
    }

    /** A current account, or a replaced one that has not settled. */
    public @Nullable A find(int campaign, int generation) {
        int row = newestRow(campaign, Windows.of(generation));
        long key = HeldAccount.key(campaign, generation);
        if (row < 0 || rows.page(row)[rows.start(row) + HeldAccount.KEY] != key) {
            row = replacedByKey.get(key) - 1;
        }
        return row < 0 ? null : at(row);
    }

    A addCurrent(int campaign, int generation) {
        A account = add(campaign, generation);
        int window = account.window();
        if (window != Windows.ORDINARY && newest[window].length == 0) {
            longWindows.add(window);
        }
        newest[window] = IntArrays.grow(newest[window], campaign + 1);
        newest[window][campaign] = account.row + 1;
        return account;
    }

    A addReplaced(int campaign, int generation) {
        A account = add(campaign, generation);
        replacedByKey.put(account.get(HeldAccount.KEY), account.row + 1);
        return account;
    }

    void replace(A current) {
        newest[current.window()][current.campaign()] = 0;
        replacedByKey.put(current.get(HeldAccount.KEY), current.row + 1);
    }

    void remove(A replaced) {
        replacedByKey.remove(replaced.get(HeldAccount.KEY));
        rows.clear(replaced.row);
        freeRows.add(replaced.row);
    }

    private A add(int campaign, int generation) {
        A account = at(freeRows.isEmpty() ? size++ : freeRows.popInt());
        account.set(HeldAccount.KEY, HeldAccount.key(campaign, generation));
        account.set(HeldAccount.DELAY_SECONDS, ShowingDelay.UNKNOWN);
        account.mark(HeldAccount.OPEN, true);
        return account;
    }

    private int newestRow(int campaign, int window) {
        return campaign < newest[window].length ? newest[window][campaign] - 1 : -1;
    }
}

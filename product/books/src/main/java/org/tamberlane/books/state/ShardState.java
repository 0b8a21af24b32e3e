package org.tamberlane.books.state;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.history.MonthlyTotals;
import org.tamberlane.books.report.EpochSpan;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;

/** All of a shard's state. Only {@link #apply} changes it; the rest of the public face is for reading. */
public final class ShardState {
    final Timeline timeline = new Timeline();
    final History history;
    final CampaignTable campaigns;
    final Claimants claimants;
    final Periods periods;
    final Leases leases;
    final KeptMoney kept;
    final Outcomes outcomes;

    final TimeHandler time;
    private final NoticeHandler notices;
    private final EditHandler edits;
    private final GroupHandler groupChanges;
    private final EpochHandler epochChanges;

    /** Holds a notice that the leader asks about. */
    private final NoticeFields asked = new NoticeFields();

    final RecentEdits recentEdits = new RecentEdits(timeline);
    final Epochs epochs = timeline.epochs;
    final EditOrder editOrder = new EditOrder(timeline);
    final RecentFiles recentFiles = new RecentFiles(timeline);
    final LeaderRegion leaderRegion = new LeaderRegion(recentEdits);
    final Marks campaignMarks = new Marks(editOrder);
    final Marks groupMarks = new Marks(editOrder);
    final NameClaims nameClaims = new NameClaims(timeline, editOrder);
    final UserBook users = new UserBook();
    final UserEdits userEdits = new UserEdits(timeline, editOrder, recentEdits, users);
    final Additions additions = new Additions(timeline, users, userEdits);
    final RateEdits rateEdits = new RateEdits(timeline, editOrder);
    final Uploads uploads = new Uploads(timeline);
    final ModelTable models = new ModelTable(timeline, editOrder, uploads);
    final Switches switches = new Switches(timeline, recentEdits, editOrder);

    public ShardState(HistoryLog historyLog) {
        history = new History(historyLog);
        claimants = new Claimants(timeline, new SilentLeases(timeline, this::generationOf, this::lease));
        campaigns = new CampaignTable(timeline, history, claimants);
        periods = new Periods(timeline, claimants, campaigns.accounts);
        leases = new Leases(timeline, campaigns, periods, claimants.silent);
        kept = new KeptMoney(timeline, claimants, campaigns);
        outcomes = new Outcomes(
                timeline,
                history,
                campaigns,
                new Charges(timeline, campaigns.accounts, leases, periods, claimants, kept),
                claimants);
        time = new TimeHandler(this);
        notices = new NoticeHandler(this);
        edits = new EditHandler(this);
        groupChanges = new GroupHandler(this);
        epochChanges = new EpochHandler(this);
    }

    public Result apply(Command any, WinSink winLog) {
        return switch (any) {
            case TimeCommand command -> apply(command, winLog);
            case UserCommand.AddToAudience add -> userEdits.add(add, () -> additions.addAll(add.members(), winLog));
            case UserCommand command -> userEdits.apply(command);
            case LeaseCommand command -> apply(command);
            case PacerCommand command -> apply(command);
            case NoticeCommand command -> notices.apply(command, winLog);
            case EditCommand command -> edits.apply(command, winLog);
            case GroupCommand command -> groupChanges.apply(command, winLog);
            case EpochCommand command -> epochChanges.apply(command, winLog);
        };
    }

    private Result apply(TimeCommand command, WinSink winLog) {
        Result result = time.apply(command);
        if (command instanceof TimeCommand.Step) {
            outcomes.payments.payDue(winLog);
        }
        return result;
    }

    private Result apply(LeaseCommand command) {
        return switch (command) {
            case LeaseCommand.OpenLease open -> new Result.Answer(open.peer(), leases.add(open.open()));
            case LeaseCommand.Renew renew -> {
                renew.renewal().reports().forEach(report -> campaigns.calendar.visitIfDue(report.campaign()));
                Message answer = leases.renew(renew.renewal(), renew.allotments(), stops());
                yield answer == null ? Result.DONE : new Result.Answer(renew.peer(), answer);
            }
        };
    }

    private Result apply(PacerCommand command) {
        switch (command) {
            case PacerCommand.MarkScarce mark -> campaigns.markScarce(mark);
            case PacerCommand.MarkPlan plan -> campaigns.markPlan(plan);
            case PacerCommand.RestartPlan restart -> campaigns.restartPlan(restart);
            case PacerCommand.SetPrice price -> campaigns.setPrice(price);
            case PacerCommand.NoteDelays note -> timeline.delayNotes.add(note);
            case PacerCommand.Recall recall -> campaigns.recall(recall);
            case PacerCommand.SetStanding standing -> campaigns.setStanding(standing);
        }
        return Result.DONE;
    }

    public void beginEntry(int format) {
        timeline.leadersMillis = 0;
        epochChanges.raiseFormat(format);
    }

    /** From now on the observer hears of bids and outcomes, and first of the bids that are open. */
    public void observe(BidObserver observer) {
        campaigns.accounts.observer = observer;
        campaigns.all().forEach(book -> book.accounts.forEach(campaigns.accounts::showOpenBids));
    }

    public UserBook users() {
        return users;
    }

    public UserEdits userEdits() {
        return userEdits;
    }

    public RateEdits rateEdits() {
        return rateEdits;
    }

    public History history() {
        return history;
    }

    public Timeline timeline() {
        return timeline;
    }

    /** In the order of their numbers. */
    public List<CampaignBook> campaigns() {
        return campaigns.all();
    }

    public NavigableMap<String, CampaignBook> campaignsById() {
        return campaigns.byId();
    }

    public CapGrowths capGrowths() {
        return campaigns.capGrowths;
    }

    public GroupTable groups() {
        return campaigns.groups;
    }

    public CampaignNumbers campaignNumbers() {
        return campaigns.numbers;
    }

    public @Nullable CampaignBook campaign(int number) {
        return campaigns.get(number);
    }

    public Collection<BrokerLease> leases() {
        return leases.all();
    }

    public @Nullable BrokerLease lease(long id) {
        return leases.get(id);
    }

    public Definitions definitions(FetchDefinitions fetch) {
        return campaigns.publish(fetch);
    }

    public ModelTable models() {
        return models;
    }

    public Collection<Zone> zones() {
        return campaigns.zones.all();
    }

    /** The random number of the first upgrade that had one, or zero. */
    public long upgradeMark() {
        return epochs.upgradeMark;
    }

    /** Whether a new leader must start with {@link EpochCommand.Found}. */
    public boolean awaitsFounding() {
        return timeline.wallMillis() == 0;
    }

    /** Oldest first. */
    public List<EpochSpan> epochs() {
        return epochs.spans();
    }

    /** How far a broker has come once it has applied a reply given now. */
    public FeedPosition feedPosition() {
        return new FeedPosition(campaigns.listings.lastSequence(), timeline.stampMillis());
    }

    public Optional<String> whyNotDeletable(String id) {
        return Optional.ofNullable(campaigns.byId().get(id)).flatMap(campaigns::whyNotDeletable);
    }

    public MonthlyTotals months() {
        return campaigns.months;
    }

    /** The part of the {@link #usage} that bidders are given, which has no names or labels. */
    public long offerBytes() {
        return campaigns.offerBytes();
    }

    public Usage usage() {
        return campaigns.usage();
    }

    public LeaderRegion.Choice leaderRegion() {
        return leaderRegion.choice();
    }

    public Stops stops() {
        return switches.inForce();
    }

    public List<PastTurns.Dated> pastTurns() {
        return switches.past.all();
    }

    public List<Turn> turns() {
        return switches.turns();
    }

    /** Null before {@link Format#FENCED_EDITS}. */
    public @Nullable EditPosition editPosition() {
        return editOrder.position();
    }

    /** The parts of a campaign that a write with this fence may not loosen. */
    public Set<Merge.Part> setSince(String id, EditPosition fence) {
        CampaignBook book = campaigns.byId().get(id);
        return book == null ? Set.of() : campaignMarks.setSince(book.number(), fence);
    }

    /** The same for an advertiser or an order. */
    public Set<Merge.Part> setSince(GroupId id, EditPosition fence) {
        GroupBook book = campaigns.groups.get(id);
        return book == null ? Set.of() : groupMarks.setSince(book.number, fence);
    }

    /** Whether a write has set any part of a campaign, or changed its names, after this fence. */
    public boolean isSetSince(String id, EditPosition fence) {
        return isOvertaken(id, Merge.Part.ALL, true, fence);
    }

    /** Whether a write of these parts of a campaign would overwrite what was set after this fence. */
    public boolean isOvertaken(String id, Set<Merge.Part> named, boolean renames, EditPosition fence) {
        CampaignBook book = campaigns.byId().get(id);
        return book != null && campaignMarks.isOvertaken(book.number(), named, renames, fence);
    }

    public RecentFiles recentFiles() {
        return recentFiles;
    }

    /** Whether an admin's command with this key has been applied lately. */
    public boolean knowsKey(long key) {
        return recentEdits.knows(key);
    }

    /** How much later than usual some money returns, because bidders are behind with their wins. */
    public long closingDelayMillis() {
        return periods.keptForMillis();
    }

    /** What has been written off, by reason, before any corrections. It starts from zero in each random epoch. */
    public Totals writtenOff() {
        return outcomes.totals.writtenOff;
    }

    /** Whether logging these could change anything. */
    public boolean isNews(NoticeMessage.Claims claims) {
        return claimants.isNews(claims);
    }

    /** Whether logging these could change anything. */
    public boolean isNews(NoticeMessage.BidsSent sent) {
        return timeline.format() >= Format.SOURCES && timeline.sources.isNews(sent);
    }

    /** The {@link Bid#source sources} whose losses free no money at present. */
    public List<Integer> doubtedSources() {
        return outcomes.trust.doubtedSources();
    }

    /** Whether logging this notice now would only get it the receipt {@code SAVED}. No later entry can make it matter. */
    public boolean isMereRepeat(NoticeFields notice) {
        return outcomes.isMereRepeat(notice) && epochs.shareCampaignOf(notice);
    }

    /** Whether this bid's win is surely on record, in a way that no held money could change. */
    public boolean isSettled(Bid bid) {
        return outcomes.isSettled(asked.set(new Notice(Notice.Kind.WIN, bid, 0, 0)));
    }

    /** Whether this bid's money had lapsed before the taker's claims began. */
    public boolean isTooLateToClaim(long taker, Bid bid) {
        return claimants.isTooLate(taker, bid.generation(), bid.stampMillis());
    }

    /** How many rows the win log has been handed, ever, apart from additions to audiences. */
    public long winCount() {
        return outcomes.totals.rows;
    }

    public CountedEvents events() {
        return outcomes.events;
    }

    public List<Refusals> refusals() {
        return outcomes.refused.all();
    }

    private int generationOf(int campaign) {
        CampaignBook book = campaigns.get(campaign);
        return book == null ? 0 : book.listing.generation();
    }
}

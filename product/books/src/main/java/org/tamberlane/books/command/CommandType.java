package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;

/** The order is part of the format, so a new type goes last. */
public enum CommandType {
    STEP,
    WALL_TIME,
    CONFIGURE,
    OPEN_LEASE,
    RENEW,
    SETTLE,
    EDIT,
    SWITCH,
    RESTORE,
    MARK_SCARCE,
    LEARN_ZONES,
    UPGRADE,
    KEEP,
    SET_STANDING,
    MARK_PLAN,
    RECALL,
    COUNT_BIDS,
    COPY_TURNS,
    RESTART_PLAN,
    REAFFIRM,
    FOUND,
    STATE_BUDGETS,
    CHARGE_WRITE_OFFS,
    PIECE,
    CONFIRM_TIME,
    SET_PRICE,
    WRITE_GROUP,
    COPY_GROUPS,
    YIELD_SHARES,
    DIVIDE_SHARES,
    SET_RATES,
    PUT_MODEL,
    NOTE_DELAYS,
    DELETE_CAMPAIGN,
    ADD_MEMBERS,
    SET_AUDIENCE,
    REMOVE_AUDIENCE,
    ERASE,
    ERASURES_COPIED,
    CONCLUDE_ROUND,
    GUARD_MODEL,
    PREFER_LEADERS,
    SET_LIVE_AUDIENCE,
    ADD_TO_AUDIENCE,
    DATE_EDITS,
    CLAIM_NAMES;

    Command read(WireReader in, int format) {
        return switch (this) {
            case ADD_MEMBERS -> new UserCommand.AddMembers(Members.read(in));
            case SET_AUDIENCE -> UserCommand.SetAudience.read(in);
            case REMOVE_AUDIENCE -> new UserCommand.RemoveAudience(in.text(), in.number(), Conditions.read(in));
            case SET_LIVE_AUDIENCE -> UserCommand.SetLiveAudience.read(in);
            case ADD_TO_AUDIENCE -> UserCommand.AddToAudience.read(in);
            case ERASE -> UserCommand.Erase.read(in);
            case ERASURES_COPIED -> UserCommand.ErasuresCopied.read(in);
            case STEP -> TimeCommand.Step.read(in);
            case WALL_TIME -> TimeCommand.WallTime.read(in);
            case CONFIRM_TIME -> TimeCommand.ConfirmTime.read(in);
            case DATE_EDITS -> new TimeCommand.DateEdits(in.amount());
            case CONFIGURE -> TimeCommand.Configure.read(in);
            case OPEN_LEASE -> LeaseCommand.OpenLease.read(in);
            case RENEW -> LeaseCommand.Renew.read(in, format);
            case SETTLE -> NoticeCommand.Settle.read(in);
            case EDIT -> EditCommand.Edit.read(in, format);
            case DELETE_CAMPAIGN -> EditCommand.Delete.read(in);
            case PIECE -> EditCommand.Piece.read(in);
            case REAFFIRM -> EditCommand.Reaffirm.read(in);
            case SWITCH -> EditCommand.Switch.read(in);
            case RESTORE -> EpochCommand.Restore.read(in);
            case MARK_SCARCE -> PacerCommand.MarkScarce.read(in);
            case LEARN_ZONES -> TimeCommand.LearnZones.read(in);
            case FOUND -> EpochCommand.Found.read(in);
            case STATE_BUDGETS -> EpochCommand.StateBudgets.read(in);
            case CHARGE_WRITE_OFFS -> EpochCommand.ChargeWriteOffs.read(in);
            case UPGRADE -> EpochCommand.Upgrade.read(in);
            case PREFER_LEADERS -> new EpochCommand.PreferLeaders(in.text(), in.number());
            case KEEP -> NoticeCommand.Keep.read(in);
            case SET_STANDING -> PacerCommand.SetStanding.read(in);
            case SET_PRICE -> PacerCommand.SetPrice.read(in);
            case PUT_MODEL -> EditCommand.PutModel.read(in);
            case GUARD_MODEL -> EditCommand.GuardModel.read(in);
            case NOTE_DELAYS -> PacerCommand.NoteDelays.read(in);
            case MARK_PLAN -> PacerCommand.MarkPlan.read(in);
            case RECALL -> PacerCommand.Recall.read(in);
            case COUNT_BIDS -> NoticeCommand.CountBids.read(in);
            case SET_RATES -> EditCommand.SetRates.read(in);
            case COPY_TURNS -> EditCommand.CopyTurns.read(in);
            case RESTART_PLAN -> PacerCommand.RestartPlan.read(in);
            case WRITE_GROUP -> GroupCommand.Write.read(in);
            case CLAIM_NAMES -> GroupCommand.ClaimNames.read(in);
            case COPY_GROUPS -> GroupCommand.Copy.read(in);
            case YIELD_SHARES -> GroupCommand.Yield.read(in);
            case CONCLUDE_ROUND -> GroupCommand.Conclude.read(in);
            case DIVIDE_SHARES -> GroupCommand.Divide.read(in);
        };
    }
}
